"""Texts for tests that need rows of a certain size on the disks."""
import functools
import random
import string


@functools.cache
def noise(length: int) -> str:
    """A SQL literal of so many letters. Unlike a long repeat(), it is not compressed when it is stored."""
    return "'" + "".join(random.Random(length).choices(string.ascii_lowercase, k=length)) + "'"
