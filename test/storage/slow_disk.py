"""A disk that finishes chosen writes late. It needs root, FUSE and a loop device.

Run as a program, it serves the disk's image through FUSE."""
import contextlib
import ctypes
import errno
import os
import select
import struct
import subprocess
import sys
import time

from harness import eventually

MARK = b"this-write-is-slow"
LONGEST_DELAY_S = 600


def shell(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout.strip()


def unmount(path):
    eventually(lambda: subprocess.run(["umount", path], capture_output=True, check=False).returncode == 0)


@contextlib.contextmanager
def mounted(image, root):
    root.mkdir()
    device = shell("losetup", "--find", "--show", "--direct-io=on", image)
    try:
        shell("mount", device, root)
        try:
            yield root
        finally:
            unmount(root)
            root.rmdir()  # This also ends the mount's copies in other tests' namespaces, which would keep the device busy.
    finally:
        shell("losetup", "--detach", device)


class SlowDisk:
    """An ext4 on a disk that loses and alters nothing. While it is armed, a write that holds MARK is slow:
    it is carried out, and reported as done, only at `finish`. All other requests pass it."""

    def __init__(self, directory):
        self._directory, self.root = directory, directory / "root"

    def __enter__(self):
        shell("mkfs.ext4", "-q", "-m0", "-b4096", self._directory / "image", "2G")
        device = self._directory / "device"
        device.touch()
        with contextlib.ExitStack() as undo:
            undo.callback((self._directory / "image").unlink)
            self._server = undo.enter_context(subprocess.Popen(
                [sys.executable, "-B", "-m", __name__, self._directory / "image", device], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                bufsize=0, env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}))
            assert self._server.stdout.readline() == b"ready\n"
            undo.callback(unmount, device)
            undo.enter_context(mounted(device, self.root))
            undo.callback(self.finish)
            self._undo = undo.pop_all()
        return self

    def __exit__(self, *_):
        self._undo.close()

    def _ask(self, letter):
        self._server.stdin.write(letter)
        return int(self._server.stdout.readline())

    def arm(self):
        self._ask(b"a")

    def disarm(self):
        self._ask(b"d")

    def slow_writes(self):
        return self._ask(b"n")

    def finish(self):
        self._ask(b"f")


def _serve(image_path, device_path):
    getattr_, open_, read, write, statfs, release, fsync, flush, init = 3, 14, 15, 16, 17, 18, 20, 25, 26
    need_no_answer = (2, 36, 42)
    image, fuse = os.open(image_path, os.O_RDWR), os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={fuse},rootmode=100600,user_id=0,group_id=0,allow_other"
    assert ctypes.CDLL(None).mount(b"slow", device_path.encode(), b"fuse", 0, options.encode()) == 0
    size, is_armed, slow = os.fstat(image).st_size, False, []

    def answer(number, body=b"", failure=0):
        with contextlib.suppress(FileNotFoundError):
            os.write(fuse, struct.pack("IiQ", 16 + len(body), -failure, number) + body)

    def carry_out(number, offset, data):
        answer(number, struct.pack("II", os.pwrite(image, data, offset), 0))

    print("ready", flush=True)
    while True:
        ready = select.select([fuse, 0], [], [], 0.5)[0]
        order = os.read(0, 1) if 0 in ready else None
        is_armed = {b"a": True, b"d": False, b"f": False}.get(order, is_armed)
        while slow and (order in (b"f", b"") or time.monotonic() > slow[0][0]):
            carry_out(*slow.pop(0)[1:])
        if order == b"":
            return
        if order:
            print(len(slow), flush=True)
        if fuse not in ready:
            continue
        try:
            request = os.read(fuse, 2**20 + 4096)
        except OSError as failure:
            if failure.errno == errno.ENODEV:
                return
            continue
        (kind, number), body = struct.unpack_from("=IQ", request, 4), request[40:]
        if kind == init:
            asynchronous_and_large = 1 | 1 << 5 | 1 << 15 | 1 << 22
            answer(number, struct.pack("IIIIHHIIHH32x", 7, 31, 0, asynchronous_and_large, 1024, 1024, 2**20, 1, 256, 0))
        elif kind == getattr_:
            answer(number, struct.pack("QII6Q10I", 3600, 0, 0, 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0))
        elif kind == open_:
            answer(number, struct.pack("QII", 0, 1, 0))  # Without the kernel's cache.
        elif kind == read:
            offset, count = struct.unpack_from("QI", body, 8)
            answer(number, os.pread(image, count, offset))
        elif kind == write:
            job = (number, struct.unpack_from("Q", body, 8)[0], body[40:])
            if is_armed and MARK in body:
                slow.append((time.monotonic() + LONGEST_DELAY_S, *job))
            else:
                carry_out(*job)
        elif kind == statfs:
            answer(number, bytes(80))
        elif kind in (release, fsync, flush):
            answer(number)
        elif kind not in need_no_answer:
            answer(number, failure=errno.ENOSYS)


if __name__ == "__main__":
    _serve(*sys.argv[1:])
