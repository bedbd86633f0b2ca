"""N9 on real processes: several transactions are in flight on one connection, each with a Sync of its own."""
import contextlib
import re
import signal

import psycopg
import pytest
from psycopg import pq

from harness import eventually

from .raw import SYNC, Raw, query, run
from .test_refused_replies import storage_away

PAID = "1 2 C(INSERT 0 1) Z(I)"
DEPTH = 32


def payment(number):
    return run(f"INSERT INTO t VALUES ({number})") + SYNC


def with_table(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)")
    return cluster


def stop_storage(cluster):
    names = [node["name"] for node in cluster.nodes("storage")][:2]

    def sender_of(number):
        return lambda: [cluster.signal(name, number) for name in names]

    return sender_of(signal.SIGSTOP), sender_of(signal.SIGCONT)


def kill_primary(cluster):
    name = cluster.primary()["name"]
    return lambda: cluster.signal(name, signal.SIGKILL), lambda: None


def stop_primary(cluster):
    name = cluster.primary()["name"]
    return lambda: cluster.signal(name, signal.SIGTERM), lambda: None


@pytest.mark.parametrize("fault", [stop_storage, kill_primary, stop_primary])
def test_each_answer_stays_true_through_a_fault(start_cluster, fault):
    cluster = with_table(start_cluster())
    strike, heal = fault(cluster)
    answers = []
    with Raw(cluster.dsn) as client:
        client.send(b"".join(map(payment, range(DEPTH))))
        while (answer := client.answer()) == PAID:
            answers.append(answer)
            if len(answers) == 500:
                strike()
            with contextlib.suppress(ConnectionError):
                client.send(payment(DEPTH + len(answers) - 1))
        heal()
        answers.append(answer)
        sent = DEPTH + len(answers) - 1
        while len(answers) < sent and not answers[-1].endswith("closed"):
            answers.append(client.answer())

    # Through a gateway the first unusual answer is one of the resumed session, which reports its settings again.
    answers = [re.sub(r" S\(.*(?= Z\()", "", answer) for answer in answers]
    stored = {number for number, in eventually(lambda: cluster.sql("SELECT id FROM t"), tolerate=psycopg.OperationalError)}
    assert len(answers) > 500
    if answers[-1].endswith("closed"):
        last_words = answers.pop()
        unanswered = sorted(stored - set(range(len(answers))))
        assert unanswered == list(range(len(answers), len(answers) + len(unanswered))), "one took effect without the one before it"
        assert not unanswered or "E(" not in last_words or "E(08007)" in last_words
    for number, answer in enumerate(answers):
        assert (number in stored) == (answer == PAID) == ("E(53000) Z(I)" not in answer), (number, answer)


def test_libpq_gets_one_refusal_for_each_sync_and_goes_on(start_cluster):
    cluster = with_table(start_cluster(standbys=0))
    with cluster.connect() as session:
        def outcomes(texts):
            link = session.pgconn
            link.enter_pipeline_mode()
            for text in texts:
                link.send_query_params(text.encode(), None)
                link.pipeline_sync()
            found = []
            for _ in texts:
                result, end, sync = link.get_result(), link.get_result(), link.get_result()
                assert (end, sync.status) == (None, pq.ExecStatus.PIPELINE_SYNC)
                found.append((result.error_field(pq.DiagnosticField.SQLSTATE) or result.get_value(0, 0)).decode())
            link.exit_pipeline_mode()
            return found

        with storage_away(cluster):
            assert outcomes(["SELECT set_config('lock_timeout', '5s', false)", "SELECT count(*) FROM t"] * 2) == ["53000"] * 4
        insert = "INSERT INTO t VALUES (1) RETURNING id"
        assert outcomes([insert, insert, "SELECT count(*) FROM t", "SHOW lock_timeout"]) == ["1", "23505", "1", "0"]


def test_psycopg_sees_each_transaction_of_its_pipeline_succeed_or_fail_alone(cluster):
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY)")
    failed = []
    with cluster.connect() as session, session.pipeline():
        for number in range(60):
            try:
                with session.transaction():
                    session.execute("INSERT INTO entry VALUES (%s)", [100 + number])
                    session.execute("INSERT INTO entry VALUES (%s)", [number // 2])
            except psycopg.errors.UniqueViolation:
                failed.append(number)
    assert failed == list(range(1, 60, 2))
    assert cluster.sql("SELECT id FROM entry WHERE id >= 100 ORDER BY id") == [(number,) for number in range(100, 160, 2)]


def test_a_client_may_need_one_answer_to_let_its_next_request_go_on(cluster):
    cluster.sql("CREATE TABLE job (id int)")
    with cluster.connect() as holder, Raw(cluster.dsn) as client:
        holder.execute("SELECT pg_advisory_lock(1)")
        client.send(query("INSERT INTO job VALUES (1)") + query("SELECT pg_advisory_lock(1)"))
        assert client.answer() == "C(INSERT 0 1) Z(I)"
        holder.execute("SELECT pg_advisory_unlock(1)")
        assert client.outcome() == []
