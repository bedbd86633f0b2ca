"""Users who are dropped while they are logged in. Once that is acknowledged, no node may serve them."""
import contextlib

from .checker import DOCUMENTED_ERRORS, Violation
from .connection import Connection, Lost, Refused


def create_tables(connection):
    connection.run(["CREATE TABLE notice (id int PRIMARY KEY)"])


def _is_served(session):
    with contextlib.suppress(Lost, Refused):
        return bool(session().run(["SELECT count(*) FROM notice"]))
    return False


def come_and_go(dialogue):
    name = f"guest_{dialogue.token}"
    logins = [f"{dsn} user={name} password=welcome" for dsn in dialogue.dsns]
    dialogue.ask(f"CREATE USER {name} PASSWORD 'welcome' IN ROLE pg_read_all_data")
    dialogue.steps.append(["created", name])
    with contextlib.closing(Connection.to_leader(logins, timeout_s=40)) as guest:
        guest.run(dialogue.random.choice([[], ["BEGIN"]]) + ["SELECT count(*) FROM notice"])
        if dialogue.random.random() < 0.9:
            dialogue.steps.append(["dropping", name])
            dialogue.ask("BEGIN", f"DROP USER {name}")
            dialogue.commit()
            dialogue.steps += [["dropped", name], ["served", _is_served(lambda: guest) or _is_served(lambda: Connection.to_leader(logins))]]


CLIENTS = [([come_and_go], 0.3)]


def read_final(connection):
    return [name for name, in connection.run(["SELECT usename FROM pg_user"])[0]]


def check(history, final):
    for transaction in history:
        facts = dict(transaction.steps)
        if facts.get("served"):
            yield Violation("served after revocation", transaction.to_json())
        if facts.get("dropped") in final or ("created" in facts and "dropping" not in facts and facts["created"] not in final):
            yield Violation("acknowledged but lost", transaction.to_json())
        if transaction.sqlstate and not transaction.sqlstate.startswith(DOCUMENTED_ERRORS):
            yield Violation("undocumented error", transaction.to_json())
