"""Sends each statement to Spillway and to PostgreSQL, and compares all that a client can see."""
from dataclasses import dataclass, field, replace

from psycopg import pq

FIRST_USER_OID = 16384  # The two servers number their enums differently.


@dataclass(frozen=True)
class Statement:
    text: str
    parameters: tuple = ()  # As text, with their types left to the server.
    ordered: bool = False
    binary: bool = False
    # Several rows may each break a different rule, and SQL does not say which is found first.
    errors_may_race: bool = False
    # Another spelling with the same meaning, where a bug of PostgreSQL's would spoil its answer to the text.
    text_for_postgres: str = None

    def __str__(self):
        return self.text + (f" -- {list(self.parameters)}" if self.parameters else "")


@dataclass
class Outcome:
    sqlstate: str = None
    tag: str = None
    columns: list = None  # Name, type and modifier.
    rows: list = None
    transaction: pq.TransactionStatus = None
    message: str = field(default="", compare=False)


def describe(statement, result, column):
    # The modifier that PostgreSQL reports for a choice depends on whether its planner has made the choice.
    is_choice = "CASE" in statement.text or "coalesce" in statement.text
    return result.fname(column), min(result.ftype(column), FIRST_USER_OID), None if is_choice else result.fmod(column)


def outcome_of(connection, statement):
    raw = connection.pgconn
    if statement.parameters or statement.binary:
        parameters = [None if value is None else value.encode() for value in statement.parameters]
        result = raw.exec_params(statement.text.encode(), parameters, result_format=int(statement.binary))
    else:
        result = raw.exec_(statement.text.encode())
    transaction = pq.TransactionStatus(raw.transaction_status)
    if result.status == pq.ExecStatus.FATAL_ERROR:
        sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
        assert sqlstate, f"lost the connection at {statement}"
        return Outcome(sqlstate.decode(), transaction=transaction, message=result.error_message.decode(errors="replace"))
    fields = range(result.nfields)
    rows = [[result.get_value(row, column) for column in fields] for row in range(result.ntuples)]
    return Outcome(tag=result.command_status, transaction=transaction,
                   columns=[describe(statement, result, column) for column in fields],
                   rows=rows if statement.ordered else sorted(rows, key=repr))


class Twins:
    def __init__(self, spillway, postgres):
        self.spillway = spillway
        self.postgres = postgres
        self.history = []

    def run(self, statement):
        """Returns our outcome, then PostgreSQL's."""
        self.history.append(statement)
        for_postgres = replace(statement, text=statement.text_for_postgres or statement.text)
        return outcome_of(self.spillway, statement), outcome_of(self.postgres, for_postgres)

    def check(self, statement):
        if isinstance(statement, str):
            statement = Statement(statement)
        ours, theirs = self.run(statement)
        raced = statement.errors_may_race and all((side.sqlstate or "")[:1] == "2" for side in (ours, theirs))
        assert ours == theirs or raced, self.report(statement, ours, theirs)
        return theirs

    def report(self, statement, ours, theirs):
        definitions = [str(past) for past in self.history if past.text.startswith(("CREATE", "ALTER", "DROP"))]
        return "\n".join([*definitions, difference(statement, ours, theirs)])


def difference(statement, ours, theirs):
    return f"{statement}\n  Spillway:   {ours}\n  PostgreSQL: {theirs}"
