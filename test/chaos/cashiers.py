"""Payments without a unique key, through gateways, which nobody ever sends again. So one that runs twice shows (N11).

Each connection has a till of its own, which must never be overdrawn. Its payments thus have only one right series of answers,
and one that has failed the check would succeed if it ran again behind a later deposit."""
import collections
import weakref
from collections.abc import Iterator

from .checker import DOCUMENTED_ERRORS, Violation
from .connection import Connection, Lost, Refused, Silent
from .dialogues import Dialogue
from .history import ACKNOWLEDGED, REFUSED, UNKNOWN, Transaction

_STATEMENTS = ("INSERT INTO cashier_slip VALUES ($1::int, $2::int, $3::int)",
               "UPDATE cashier_till SET balance = balance + $3::int, payments = payments + 1 WHERE id = $1::int "
               "RETURNING balance, payments, $2::int")
_MOST_IN_FLIGHT, _OVERDRAWN = 8, "23514"
_tills: weakref.WeakKeyDictionary[Connection, tuple[int, list[bytes]]] = weakref.WeakKeyDictionary()  # With the names of its statements.


def create_tables(connection: Connection) -> None:
    connection.run(["CREATE TABLE cashier_till (id int PRIMARY KEY, balance int DEFAULT 0 CHECK (balance >= 0), payments int DEFAULT 0)",
                    "CREATE TABLE cashier_slip (till int, number int, amount int)"])


def _draw_payments(dialogue: Dialogue, count: int) -> list[tuple[int, int, int]]:
    if dialogue.connection not in _tills:
        dialogue.ask(f"INSERT INTO cashier_till VALUES ({dialogue.token})")
        _tills[dialogue.connection] = dialogue.token, [dialogue.connection.prepare(text) for text in _STATEMENTS]
    till, _ = _tills[dialogue.connection]
    dialogue.may_commit()
    return [(till, dialogue.token * _MOST_IN_FLIGHT + place, dialogue.random.randint(-4, 3)) for place in range(count)]


def _texts_of(payment: tuple[int, int, int]) -> list[str]:
    return [text.replace("$1", str(payment[0])).replace("$2", str(payment[1])).replace("$3", f"({payment[2]})") for text in _STATEMENTS]


def _note(dialogue: Dialogue, payment: tuple[int, int, int], answer: list[list[str]] | Exception) -> None:
    """The answer is the rows of the UPDATE, or the failure."""
    if not isinstance(answer, Exception):
        dialogue.steps.append([*payment, ACKNOWLEDGED, [[int(value) for value in row] for row in answer]])
        return
    sqlstate = getattr(answer, "sqlstate", None)
    dialogue.steps.append([*payment, UNKNOWN if sqlstate in (None, "08007") else REFUSED, sqlstate])
    # Only the first gateway is never stopped, except for a restore.
    if not dialogue.connection.is_open() and not isinstance(answer, Silent) and dialogue.connection.dsn == dialogue.dsns[0]:
        dialogue.steps.append(["cut off", str(answer)])


def pay_whole(dialogue: Dialogue) -> None:
    payment, = _draw_payments(dialogue, 1)
    begin, commit = dialogue.random.choice([([], []), (["BEGIN"], ["COMMIT"])])
    try:
        answers = dialogue.connection.run([*begin, *_texts_of(payment), *commit], pipelined=dialogue.random.random() < 0.5)
        _note(dialogue, payment, answers[len(begin) + 1])
    except (Lost, Refused) as failure:
        _note(dialogue, payment, failure)
        raise


def pay_in_flight(dialogue: Dialogue) -> None:
    payments = _draw_payments(dialogue, dialogue.random.randint(2, _MOST_IN_FLIGHT))
    _, names = _tills[dialogue.connection]
    answers = dialogue.connection.run_in_flight([[(name, payment) for name in names] for payment in payments])
    for payment, answer in zip(payments, answers, strict=True):
        _note(dialogue, payment, answer if isinstance(answer, Exception) else answer[-1])


def pay_in_steps(dialogue: Dialogue) -> None:
    payment, = _draw_payments(dialogue, 1)
    try:
        answers = [dialogue.ask(text) for text in ("BEGIN", *_texts_of(payment), "COMMIT")]
        _note(dialogue, payment, answers[2])
    except (Lost, Refused) as failure:
        _note(dialogue, payment, failure)
        raise


CLIENTS = 12 * [([pay_whole, pay_whole, pay_in_flight, pay_in_steps], 0.002)]


def read_final(connection: Connection) -> dict[str, str]:
    return dict(connection.run(["SELECT number, count(*) FROM cashier_slip GROUP BY number"])[0])


def excuse_stop_of_gateways(history: list[Transaction], start: float, end: float) -> None:
    """A restore stops the first gateway too. The payments of that time are judged as ever."""
    for transaction in history:
        if transaction.start <= end and start <= transaction.end:
            transaction.steps[:] = [step for step in transaction.steps if step[0] != "cut off"]


def check(history: list[Transaction], slips: dict[str, str]) -> Iterator[Violation]:
    tills: dict[int, tuple[int, int]] = collections.defaultdict(lambda: (0, 0))  # The balance, and the number of payments.
    for transaction in history:
        evidence = transaction.to_json()
        for step in transaction.steps:
            if step[0] == "cut off":
                yield Violation("connection lost", evidence)
                continue
            till, number, amount, outcome, answer = step
            balance, payments = tills[till]
            found = int(slips.get(str(number), 0))
            if found > 1:
                yield Violation("applied twice", evidence)
            elif (outcome, found) in ((ACKNOWLEDGED, 0), (REFUSED, 1)):
                yield Violation("acknowledged but lost" if outcome == ACKNOWLEDGED else "refused but visible", evidence)
            if outcome == ACKNOWLEDGED:
                tills[till] = balance + amount, payments + 1
                if answer != [[*tills[till], number]]:
                    yield Violation("wrong answer", f"the till had {balance} after {payments} payments: {evidence}")
            elif answer == _OVERDRAWN:
                if balance + amount >= 0:
                    yield Violation("wrong answer", f"the till had {balance}: {evidence}")
            elif answer == "40001" and transaction.style != pay_in_steps.__name__:
                yield Violation("whole transaction given up", evidence)
            elif answer and not answer.startswith(DOCUMENTED_ERRORS):
                yield Violation("undocumented error", evidence)
