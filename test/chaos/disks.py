"""What can happen to a storage node's disk."""
import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import tempfile

from .shell import shell


class Directory:
    """On the machine's own file system, which must not be filled up or shut down."""

    def __init__(self, root):
        self.root, self.data = root, root / "data"
        self._copy = root.with_suffix(".copy")
        self.data.mkdir(parents=True)

    def wipe(self):
        shutil.rmtree(self.data)
        self.data.mkdir()

    def replace(self):
        """The same for the node. But nothing is deleted yet, which would stall the other nodes if they share the disk."""
        self.data.rename(tempfile.mkdtemp(prefix="lost-", dir=self.root))
        self.data.mkdir()

    def discard_replaced(self):
        for directory in self.root.glob("lost-*"):
            shutil.rmtree(directory)

    def take_copy(self):
        shell("cp", "-a", self.data, self._copy)

    def set_aside(self):
        """Until it is rolled back, the node has an empty directory."""
        self.take_copy()
        self.wipe()

    def roll_back(self):
        shutil.rmtree(self.data)
        shell("mv", self._copy, self.data)
        shell("sync", self.root, self.data, *self.data.rglob("*"))  # Or a later power cut would take what the node had synced.

    def damage(self, random):
        """Flips a bit, or overwrites a sector or a block, in a few places of about half of the files."""
        for path in sorted(self.data.rglob("*")):
            if path.is_file() and path.stat().st_size and random.random() < 0.5:
                with open(path, "r+b") as file:
                    for _ in range(random.choice([1, 4, 32])):
                        size = random.choice([1, 512, 4096])
                        offset = random.randrange(path.stat().st_size) // size * size
                        old = os.pread(file.fileno(), size, offset)
                        new = bytes([old[0] ^ 4]) if size == 1 else random.choice([bytes, random.randbytes])(len(old))
                        os.pwrite(file.fileno(), new, offset)
                    os.fsync(file.fileno())

    def close(self):
        pass


class Volume(Directory):
    """An ext4 file system of its own, in a file."""

    _SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
    _MOUNT_OPTIONS = "loop,noinit_itable"

    def __init__(self, root, size="2G"):
        self._image = root.with_suffix(".image")
        root.mkdir(parents=True)
        self._format(size)
        shell("mount", "-o", self._MOUNT_OPTIONS, self._image, root)
        super().__init__(root)
        shell("sync", "--file-system", root)

    def _format(self, size):
        shell("mkfs.ext4", "-q", "-m0", "-Elazy_journal_init", self._image, size)

    def fill(self):
        free = shutil.disk_usage(self.root).free
        filler = self.root / "filler"
        subprocess.run(["fallocate", "-o", str(filler.stat().st_size if filler.exists() else 0), "-l", str(free + 2**20), filler], capture_output=True)

    def make_room(self):
        (self.root / "filler").unlink(missing_ok=True)
        shell("sync", self.root)  # The directory alone. Otherwise a power cut could bring the filler back, for good.

    @contextlib.contextmanager
    def hung(self):
        """Writes neither end nor fail. A process that waits for one cannot be killed meanwhile."""
        shell("fsfreeze", "--freeze", self.root)
        try:
            yield
        finally:
            shell("fsfreeze", "--unfreeze", self.root)

    def lose_power(self):
        """Drops the file data and the metadata that were not synced. Direct writes that have finished stay."""
        directory = os.open(self.root, os.O_RDONLY)
        fcntl.ioctl(directory, self._SHUTDOWN, struct.pack("I", self._WITHOUT_FLUSHING))
        os.close(directory)

    def regain_power(self):
        self.close()
        shell("mount", "-o", self._MOUNT_OPTIONS, self._image, self.root)

    def close(self):
        # The kernel closes a dead process's io_uring, and so its files, a little after the process has gone.
        shell("timeout", "60", "sh", "-c", f"until umount '{self.root}'; do sleep 0.05; done")


class BtrfsVolume(Volume):
    """Here, writing over a block of a file takes a new block."""

    _MOUNT_OPTIONS = "loop"

    def _format(self, size):
        shell("truncate", "--size", size, self._image)
        shell("mkfs.btrfs", "-q", self._image)
