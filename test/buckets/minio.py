"""A real S3 server on loopback, and a proxy before it that makes faults."""

import contextlib
import datetime
import functools
import hashlib
import hmac
import http.client
import http.server
import json
import os
import re
import secrets
import socket
import ssl
import subprocess
import threading
import urllib.parse
from pathlib import Path
from xml.etree import ElementTree

from harness import ROOT, eventually

MINIO = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "spillway/minio/bin/minio"
BUCKET = "ledger"
NODES_POLICY, OPERATORS_POLICY = map(
    json.loads, re.findall(r"```json(.*?)```", (Path(ROOT) / "docs/guide/disasters.md").read_text(), re.DOTALL)
)
BACKUP_POLICY = OPERATORS_POLICY | {"Statement": OPERATORS_POLICY["Statement"][:-1]}


def _make_certificate(key, certificate, subject, *flags):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "2",
                    "-keyout", key, "-out", certificate, "-subj", subject, *flags], check=True, capture_output=True)


def make_authority(path):
    _make_certificate(path.with_suffix(".key"), path.with_suffix(".pem"), f"/CN={path.name}")
    return path.with_suffix(".pem")


class Minio:
    """It has one bucket, with versions unless that is turned off."""

    def __init__(self, directory, port, has_versions=True, cores=4):
        self.directory, self.port, self._has_versions, self._cores = directory, port, has_versions, cores
        self._tls = None
        self.root = {"AWS_ACCESS_KEY_ID": f"id{secrets.token_hex(8)}", "AWS_SECRET_ACCESS_KEY": f"word{secrets.token_hex(12)}"}

    def __enter__(self):
        self.start()
        self.call("PUT", "")
        if self._has_versions:
            self.call("PUT", "", {"versioning": ""}, b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
        return self

    def __exit__(self, *_):
        self.kill()

    def start(self):
        self.directory.mkdir(exist_ok=True)
        settings = {
            "MINIO_ROOT_USER": self.root["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": self.root["AWS_SECRET_ACCESS_KEY"],
            "HOME": str(self.directory),
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_CI_CD": "on",
            "GOMAXPROCS": str(self._cores),
        }
        self._process = subprocess.Popen(
            [MINIO, "server", "--quiet", "--address", f"127.0.0.1:{self.port}", self.directory / "data"], env=settings
        )
        eventually(lambda: self._send("GET", "/", {}, b"", self.root, "s3")[0] == 200, tolerate=OSError)

    def restart_with_tls(self):
        """Returns the file of a private authority, which has signed a certificate for 127.0.0.1 alone."""
        self.kill()
        (folder := self.directory / ".minio/certs").mkdir(parents=True, exist_ok=True)
        authority = make_authority(self.directory / "authority")
        _make_certificate(folder / "private.key", folder / "public.crt", "/CN=minio", "-CA", authority,
                          "-CAkey", authority.with_suffix(".key"), "-addext", "subjectAltName=IP:127.0.0.1",
                          "-addext", "basicConstraints=CA:FALSE")
        self._tls = ssl.create_default_context(cafile=authority)
        self.start()
        return authority

    def kill(self):
        self._process.kill()
        self._process.wait()

    def call(self, method, key, query=None, body=b"", credentials=None, check=True):
        status, reply = self._send(method, f"/{BUCKET}/{key}", query or {}, body, credentials or self.root, "s3")
        assert not check or status < 300, reply
        return reply if check else status

    def keys(self, prefix=""):
        keys, query = [], {"list-type": "2", "prefix": prefix}
        while True:
            page = ElementTree.fromstring(self.call("GET", "", query))
            keys += [key.text for key in page.iterfind(".//{*}Key")]
            if not (token := page.findtext("{*}NextContinuationToken")):
                return keys
            query["continuation-token"] = token

    def credentials_with(self, policy):
        form = urllib.parse.urlencode(
            {"Action": "AssumeRole", "Version": "2011-06-15", "DurationSeconds": 3600, "Policy": json.dumps(policy)}
        )

        def ask():  # It refuses for a moment after its start.
            status, reply = self._send("POST", "/", {}, form.encode(), self.root, "sts")
            assert status == 200 or b"not initialized" in reply, reply
            return status == 200 and reply

        reply = eventually(ask)
        names = {"AWS_ACCESS_KEY_ID": "AccessKeyId", "AWS_SECRET_ACCESS_KEY": "SecretAccessKey", "AWS_SESSION_TOKEN": "SessionToken"}
        return {variable: ElementTree.fromstring(reply).findtext(f".//{{*}}{name}") for variable, name in names.items()}

    def _send(self, method, path, query, body, credentials, service):
        """Signed here, so that the product's signatures are not judged by its own library."""
        time = datetime.datetime.now(datetime.UTC).strftime("%Y%m%dT%H%M%SZ")
        path, digest = urllib.parse.quote(path), hashlib.sha256(body).hexdigest()
        text = urllib.parse.urlencode(sorted(query.items()), quote_via=urllib.parse.quote)
        headers = {"host": f"127.0.0.1:{self.port}", "x-amz-content-sha256": digest, "x-amz-date": time}
        if "AWS_SESSION_TOKEN" in credentials:
            headers["x-amz-security-token"] = credentials["AWS_SESSION_TOKEN"]
        signed, scope = ";".join(headers), [time[:8], "us-east-1", service, "aws4_request"]
        request = "\n".join([method, path, text, *(f"{name}:{value}" for name, value in headers.items()), "", signed, digest])
        key = f"AWS4{credentials['AWS_SECRET_ACCESS_KEY']}".encode()
        for part in [*scope, "\n".join(["AWS4-HMAC-SHA256", time, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()])]:
            key = hmac.digest(key, part.encode(), "sha256")
        identity = "/".join([credentials["AWS_ACCESS_KEY_ID"], *scope])
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={identity}, SignedHeaders={signed}, Signature={key.hex()}"
        if service == "sts":
            headers["content-type"] = "application/x-www-form-urlencoded"
        connect = functools.partial(http.client.HTTPSConnection, context=self._tls) if self._tls else http.client.HTTPConnection
        with contextlib.closing(connect("127.0.0.1", self.port, timeout=60)) as connection:
            connection.request(method, f"{path}?{text}", body, headers)
            reply = connection.getresponse()
            return reply.status, reply.read()


FAULTS = ["throttle", "drop the request", "lose the answer", "cut the answer", "spoil the body"]


class Proxy(http.server.ThreadingHTTPServer):
    """`choose_fault(method, target)` names one of FAULTS, "refuse", or nothing. `written` has the key of each object that was made."""

    daemon_threads = True
    request_queue_size = 256

    def __init__(self, port, minio):
        super().__init__(("127.0.0.1", port), _Relay)
        self.minio, self.url = minio, f"http://127.0.0.1:{port}"
        self.choose_fault = lambda method, target: None
        self.written = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """A client that is killed breaks its connection."""


class _Relay(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.choose_fault(self.command, self.path)
        if fault in ("throttle", "refuse"):
            status, code = (503, "SlowDown") if fault == "throttle" else (403, "AccessDenied")
            return self.answer(status, [], f"<Error><Code>{code}</Code><Message>By the test</Message></Error>".encode())
        if fault == "drop the request":
            return self.hang_up()
        if fault == "spoil the body" and body and self.command == "PUT":
            body = bytes([body[0] ^ 1]) + body[1:]
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.server.minio.port)) as connection:
            connection.request(self.command, self.path, body, {name: value for name, value in self.headers.items() if name != "Expect"})
            reply = connection.getresponse()
            content = reply.read()
        path, _, query = self.path.partition("?")
        if reply.status == 200 and (self.command, query[:9]) in (("PUT", ""), ("POST", "uploadId=")):
            self.server.written.append(urllib.parse.unquote(path))
        if fault == "lose the answer":
            return self.hang_up()
        return self.answer(reply.status, reply.getheaders(), content, is_cut=fault == "cut the answer")

    do_GET = do_PUT = do_POST = do_DELETE = relay

    def answer(self, status, headers, content, is_cut=False):
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content[: len(content) // 2] if is_cut else content)
        if is_cut:
            self.hang_up()

    def hang_up(self):
        self.close_connection = True
        self.connection.shutdown(socket.SHUT_RDWR)
