"""A cluster with nothing but role files, at addresses beyond loopback, and every packet that its nodes send.

It runs as a program in a network namespace of its own, where it may listen in."""
import json
import os
import socket
import subprocess
import sys
import threading
from pathlib import Path

import psycopg

CARD = b"4111-1111-1111-1111"
ALL_PROTOCOLS = 3
SOURCE_ADDRESS = slice(26, 30)  # Of an IPv4 packet in an Ethernet frame.


def test_no_row_crosses_the_network_between_nodes_in_the_clear(tmp_path):
    as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
    done = subprocess.run(["unshare", *as_root, "--net", "--pid", "--kill-child", sys.executable, __file__, tmp_path],
                          env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}, stdout=subprocess.PIPE, timeout=300, check=True)
    seen = json.loads(done.stdout)
    assert seen["cards_from_the_client"] > 0, "the wiretap is deaf"
    assert seen["bytes_between_nodes"] > 1_000_000 and seen["remote_reads"] > 0
    assert seen["cards_between_nodes"] == 0


def listen_in(wiretap, seen):
    while True:
        packet = wiretap.recv(1 << 17)
        if packet[SOURCE_ADDRESS].startswith(bytes([192, 0, 2])):
            seen["bytes_between_nodes"] += len(packet)
            seen["cards_between_nodes"] += packet.count(CARD)
        else:
            seen["cards_from_the_client"] += packet.count(CARD)


def main(directory):
    from harness import SPILLWAY, eventually, run_spillway

    subprocess.run("ip link set lo up && ip address add 192.0.2.1/32 dev lo", shell=True, check=True)
    seen = dict.fromkeys(["bytes_between_nodes", "cards_between_nodes", "cards_from_the_client"], 0)
    wiretap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS))
    threading.Thread(target=listen_in, args=(wiretap, seen), daemon=True).start()
    run_spillway("credentials", "--to", directory)

    def access(role):
        return ["--cluster=00000000000000ff", "--etcd=127.0.0.1:2379", f"--secret-file={directory}/{role}.key"]

    def start(*words):
        subprocess.Popen(words, stdout=subprocess.DEVNULL)  # It ends with this process, the namespace's first.

    start("etcd", "--data-dir", directory / "etcd", "--logger=zap", "--log-level=error")
    storage = ["storage", *access("storage"), "--listen=192.0.2.1:7100", "--log-limit=64MiB", "--dir", directory / "storage"]
    run_spillway(*storage, "--create=192.0.2.1:7100")
    start(SPILLWAY, *storage)
    start(SPILLWAY, "memory", *access("memory"), "--listen=192.0.2.1:7200", "--capacity=64MiB")
    start(SPILLWAY, "database", *access("database"), "--listen=192.0.2.1:7000", "--clients=127.0.0.1:5433", "--local-cache=1MiB",
          "--workers=2", "--dir", directory / "database", "--no-password", "--keeper-count=1")

    dsn = "host=127.0.0.1 port=5433 user=spillway dbname=spillway"
    with eventually(lambda: psycopg.connect(dsn, autocommit=True), tolerate=psycopg.OperationalError) as connection:
        connection.execute("CREATE TABLE card (id int PRIMARY KEY, number text)")
        with connection.cursor().copy("COPY card FROM STDIN") as copy:
            copy.write(b"".join(b"%d\t%s\n" % (id, CARD * 50) for id in range(3000)))

        def remote_reads():
            assert connection.execute("SELECT count(*) FROM card").fetchone() == (3000,)
            return json.loads(run_spillway("status", "--json", *access("administrator")).stdout)["counters"]["remote_reads"]

        seen["remote_reads"] = eventually(remote_reads)
    print(json.dumps(seen))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
