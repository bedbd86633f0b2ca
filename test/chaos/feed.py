"""Writers add numbered links to a few chains, and a consumer follows them through a replication slot.

It must get just the links that are there in the end, each chain's in order, and no position may ever stand for two transactions.
It must pass through every state of the chains that a reader has seen.
The writers' steps are those of accounts.py, which judges their fates."""
import select
import struct
import time

from psycopg import OperationalError, pq

from . import accounts
from .checker import Violation
from .connection import Connection, Lost, Refused

SLOT = "follower"
_CHAINS = 4
_LEVELS = ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
_SLOT_IN_USE = "55006"


class Consumer(Connection):
    def __init__(self, dsn, timeout_s=10):
        super().__init__(f"{dsn} replication=database", timeout_s)

    def start(self, slot, publication, position=0, options=""):
        self._link.send_query(f"START_REPLICATION SLOT {slot} LOGICAL {position >> 32:X}/{position % 2**32:X} "
                              f"(proto_version '1', publication_names '{publication}'{options})".encode())
        self._gather(self._failure())

    def _failure(self):
        result = self._next_result(time.monotonic() + self._timeout_s)
        if result and result.status != pq.ExecStatus.COPY_BOTH:
            yield result

    def transactions(self, seconds):
        """Yields the end of each, and its messages between Begin and Commit."""
        deadline, messages = time.monotonic() + seconds, []
        while data := self._next_data(deadline):
            if data[:1] != b"w":
                continue
            messages.append(data[25:])
            if messages[-1][:1] == b"C":
                yield struct.unpack_from("!Q", messages[-1], 10)[0], messages[1:-1]
                messages = []

    def await_keepalive(self, seconds):
        deadline = time.monotonic() + seconds
        return any(data[:1] == b"k" for data in iter(lambda: self._next_data(deadline), None))

    def _next_data(self, deadline):
        try:
            while time.monotonic() < deadline:
                size, data = self._link.get_copy_data(1)
                if size > 0:
                    return bytes(data)
                if size < 0:
                    self._gather(self._failure())
                    raise Lost("the stream has ended")
                select.select([self._link.socket], [], [], 0.05)
                self._link.consume_input()
        except OperationalError as failure:
            raise Lost(str(failure)) from None
        return None

    def confirm(self, position, asks_for_reply=False):
        try:
            self._link.put_copy_data(struct.pack("!cQQQqB", b"r", position, position, position, 0, asks_for_reply))
            self._link.flush()
        except OperationalError as failure:
            raise Lost(str(failure)) from None


def rows_in(message):
    """Of an Insert, Update or Delete, by their letters. A value is its text or binary form, None, or ... if it has not changed."""
    rows, offset = {}, 5
    while offset < len(message):
        letter, columns = struct.unpack_from("!cH", message, offset)
        offset += 3
        row = rows[letter.decode()] = []
        for _ in range(columns):
            form, offset = message[offset:offset + 1], offset + 1
            if form in b"tb":
                start, offset = offset + 4, offset + 4 + struct.unpack_from("!I", message, offset)[0]
                row.append(message[start:offset].decode() if form == b"t" else message[start:offset])
            else:
                row.append(None if form == b"n" else ...)
    return rows


def create_tables(connection):
    connection.run(["CREATE TABLE chain (id int PRIMARY KEY, links int)",
                    f"INSERT INTO chain SELECT generate_series(1, {_CHAINS}), 0",
                    "CREATE TABLE link (token bigint PRIMARY KEY, chain int, number int, filler text)",
                    "CREATE TABLE last_word (word bigint)",
                    "CREATE PUBLICATION links FOR TABLE link, last_word"])
    create_slot(connection, SLOT)


def create_slot(connection, slot):
    connection.run([f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')"])


def add_link(dialogue):
    draws, chain = dialogue.random, dialogue.random.randint(1, _CHAINS)
    [[number]] = dialogue.ask(f"BEGIN ISOLATION LEVEL {draws.choice(_LEVELS)}",
                              f"UPDATE chain SET links = links + 1 WHERE id = {chain} RETURNING links")
    dialogue.steps.append(["transfer", dialogue.token, 1])
    values = f"{dialogue.token}, {chain}, {number}, repeat('x', {draws.choice([0, 0, 0, 0, 3000, 40_000])})"
    dialogue.ask("SAVEPOINT s", f"INSERT INTO link VALUES (-{values})", "ROLLBACK TO s", f"INSERT INTO link VALUES ({values})")
    if draws.random() < 0.9:
        dialogue.commit()


def look(dialogue):
    dialogue.steps.append(["lengths", *(int(links) for links, in dialogue.ask("SELECT links FROM chain ORDER BY id"))])


def _inserts(position, messages):
    return [["fed", position, *map(int, rows_in(message)["N"][:3])] for message in messages if message[:1] == b"I"]


def consume(dialogue, slot, publication, steps_of):
    consumer = Consumer.to_leader(dialogue.dsns)
    try:
        consumer.start(slot, publication)
        for position, messages in consumer.transactions(seconds=3):
            dialogue.steps += steps_of(position, messages)
            consumer.confirm(position)
    except Refused as refusal:
        if refusal.sqlstate != _SLOT_IN_USE:
            raise
    finally:
        consumer.close()


def follow(dialogue):
    consume(dialogue, SLOT, "links", _inserts)


CLIENTS = 4 * [([add_link], 0.01)] + [([follow], 0.02), ([look], 0.005)]


def read_until(dsn, slot, publication, steps_of, last_token):
    consumer, steps = Consumer(dsn), []
    try:
        consumer.start(slot, publication)
        for position, messages in consumer.transactions(seconds=60):
            steps += steps_of(position, messages)
            if steps[-1][2] == last_token:
                return steps
    finally:
        consumer.close()
    raise Lost("the feed has not come to its end")


def drain(connection):
    word = time.time_ns()
    connection.run([f"INSERT INTO last_word VALUES ({word})"])
    return read_until(connection.dsn, SLOT, "links", _inserts, word)


def read_final(connection):
    return {"audit": [], "fed": drain(connection),
            "entries": {token: 1 for token, in connection.run(["SELECT token FROM link"])[0]}}


def fed_in(history, final_steps=()):
    steps = [step for transaction in history for step in transaction.steps] + list(final_steps)
    return sorted({tuple(step[1:]) for step in steps if step[0] == "fed" and step[3:]})


def violations_of(flaws):
    return [Violation(kind, str(found)[:1000]) for kind, found in flaws.items() if found]


def check_reads_alone(history, final_steps=()):
    """What the consumer was told can be wrong by itself, whatever is stored in the end."""
    fed = fed_in(history, final_steps)
    chains = [[number for _, _, own, number in fed if own == chain] for chain in range(1, _CHAINS + 1)]
    positions = {(chain, number): position for position, _, chain, number in fed}

    def is_skipped(lengths):
        last = max(positions.get(link, 0) for link in enumerate(lengths, 1))
        return any(positions.get((chain, length + 1), last) < last for chain, length in enumerate(lengths, 1))

    states = [step[1:] for transaction in history for step in transaction.steps if step[0] == "lengths"]
    return violations_of({"state that the feed skips": list(filter(is_skipped, states)),
                          "position used twice": len(fed) - len({position for position, *_ in fed}),
                          "fed out of order": [numbers for numbers in chains if numbers != sorted(set(numbers))],
                          "gap in the feed": [gap for numbers in chains if (gap := set(range(1, max(numbers, default=0))) - set(numbers))]})


def check(history, final):
    tokens, stored = {token for _, token, _, _ in fed_in(history, final["fed"])}, set(map(int, final["entries"]))
    return (accounts.check(history, final) + check_reads_alone(history, final["fed"]) +
            violations_of({"fed but not committed": tokens - stored, "committed but not fed": stored - tokens}))
