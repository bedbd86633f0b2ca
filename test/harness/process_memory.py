"""Reading the memory of a node that a test has started."""
import os
from pathlib import Path

PAGE_BYTES = 4096


def private_regions(pid, smallest=0, largest=1 << 30):
    """Yields the address and the bytes of each of that size.

    The kernel joins a task's stack to the mapping beside it, and the guard page between them cannot be read. So a region ends there."""
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for span, rights, *_ in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            start, end = (int(bound, 16) for bound in span.split("-"))
            if rights != "rw-p" or end - start > 8 * largest:
                continue
            while end - start >= max(smallest, 1):
                try:
                    content = os.pread(memory.fileno(), min(end - start, largest + 1), start)
                except OSError:
                    content = b""
                if len(content) > largest:
                    break
                if content and len(content) >= smallest:
                    yield start, content
                start += len(content) or PAGE_BYTES
