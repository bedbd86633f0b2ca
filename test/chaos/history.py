"""The record: one line of JSON for each transaction that a client began."""
import dataclasses
import json

from .connection import Silent

ACKNOWLEDGED, REFUSED, UNKNOWN = "acknowledged", "refused", "unknown"


@dataclasses.dataclass(slots=True)
class Transaction:
    start: float  # Before its first byte was sent. All times are from one monotonic clock.
    end: float = None  # After its last answer was read.
    outcome: str = None
    # In order: ["append", key, element], and ["read", key, "the elements, with spaces"] for each read that was answered.
    steps: list = dataclasses.field(default_factory=list)
    server: str = None
    style: str = None
    sqlstate: str = None
    message: str = None
    is_on_standby: bool = None
    was_silent: bool = None  # The client gave up on a connection that was still open.

    def note_failure(self, failure, may_commit):
        """Only a request that could commit leaves the outcome open, and only by silence or by saying so."""
        self.sqlstate, self.message = getattr(failure, "sqlstate", None), str(failure)
        self.outcome = UNKNOWN if may_commit and self.sqlstate in (None, "08007") else REFUSED
        self.note_silence(failure)

    def note_silence(self, failure):
        if isinstance(failure, Silent):
            self.was_silent = True

    def appends(self):
        return [(key, element) for action, key, element in self.steps if action == "append"]

    def to_json(self):
        return json.dumps({name: value for name in self.__slots__ if (value := getattr(self, name)) is not None})


def read_history(path):
    with open(path) as lines:
        return [Transaction(**json.loads(line)) for line in lines if line.endswith("\n")]  # It may still be growing.
