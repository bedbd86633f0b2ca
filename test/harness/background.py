import threading


class Background:
    """Runs `work` in so many threads for the length of a `with`. It must return once `stopping` is set."""

    def __init__(self, work, count=1):
        self.stopping = threading.Event()
        self._threads = [threading.Thread(target=work) for _ in range(count)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        for thread in self._threads:
            thread.join()
