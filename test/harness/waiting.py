import time


def eventually(check, timeout_s=60, tolerate=()):
    """Returns the first true result of check(). The limit only ends a hang; it is no claim about speed."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            if result := check():
                return result
        except tolerate as failure:
            result = failure
        assert time.monotonic() < deadline, f"still {result!r} after {timeout_s} s"
        time.sleep(0.05)
