"""Recording from a process of its own, whose threads do not wait for the interpreter of the one that injects the faults."""
import contextlib
import multiprocessing
import threading
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def in_background(work, *arguments):
    """`work` gets one more argument, an event that tells it to stop. Yields its process, which has ended on exit."""
    stopping = multiprocessing.Event()
    process = multiprocessing.Process(target=work, args=(*arguments, stopping))
    process.start()
    try:
        yield process
    finally:
        stopping.set()
        process.join()


def _record(clients, path, stopping):
    lock = threading.Lock()

    def follow(client):
        for transaction in client(stopping):
            line = transaction.to_json()
            with lock:
                print(line, file=file, flush=True)

    with open(path, "w") as file, ThreadPoolExecutor(len(clients)) as threads:
        list(threads.map(follow, clients))


@contextlib.contextmanager
def recording(clients, path):
    """Each client has a thread. Given the event that tells it to stop, it yields a Transaction for each that it begins."""
    with in_background(_record, clients, path) as process:
        yield
    if process.exitcode:
        raise RuntimeError(f"a client that writes {path} has crashed")
