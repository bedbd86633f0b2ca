"""Users who lose their right to write, and who log in again the moment that their session is closed, as a pool does.

That is while the change is being committed. Once it is acknowledged, no session with the old password may write."""
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

from .checker import DOCUMENTED_ERRORS, Violation
from .connection import Connection, Lost, Refused

_CHANGES = (["DROP USER {name}"], ["REVOKE pg_write_all_data FROM {name}"],
            ["DROP USER {name}", "CREATE USER {name} PASSWORD 'new' IN ROLE pg_write_all_data"])


def create_tables(connection):
    connection.run(["CREATE TABLE till (token bigint)"])


def _log_in_again(session, login):
    with suppress(Lost, Refused):
        session.run(["SELECT pg_sleep(2)"])
    with suppress(Lost):
        return Connection(login, timeout_s=10)
    return None


def revoke(dialogue):
    name = f"cashier_{dialogue.token}"
    login = f"{dialogue.connection.dsn} user={name} password=old"
    dialogue.ask(f"CREATE USER {name} PASSWORD 'old' IN ROLE pg_write_all_data")
    with ExitStack() as stack:
        sessions = [stack.enter_context(closing(Connection(login, timeout_s=10))) for _ in range(2)]
        with ThreadPoolExecutor() as threads:
            successors = [threads.submit(_log_in_again, session, login) for session in sessions]
            time.sleep(0.05)
            dialogue.ask("BEGIN", *(statement.format(name=name) for statement in dialogue.random.choice(_CHANGES)))
            dialogue.commit()
        dialogue.steps.append(["revoked", dialogue.token])
        sessions += [stack.enter_context(closing(successor.result())) for successor in successors if successor.result()]
        for session in sessions:
            with suppress(Lost, Refused):
                session.run([f"INSERT INTO till VALUES ({dialogue.token})"])
                dialogue.steps.append(["served", dialogue.token])


CLIENTS = [([revoke], 0.2)]


def read_final(connection):
    return [int(token) for token, in connection.run(["SELECT token FROM till"])[0]]


def check(history, final):
    for transaction in history:
        facts = dict(transaction.steps)
        if "served" in facts or facts.get("revoked") in final:
            yield Violation("served after revocation", transaction.to_json())
        if transaction.sqlstate and not transaction.sqlstate.startswith(DOCUMENTED_ERRORS):
            yield Violation("undocumented error", transaction.to_json())
