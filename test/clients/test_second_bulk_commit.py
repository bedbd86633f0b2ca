"""A listener that has read everything hears the next bulk commit, whatever other listeners do (Q5, NO4)."""
import select
import time

COUNT = 3000


def hear(listener, count):
    link, heard, deadline = listener.pgconn, 0, time.monotonic() + 20
    while heard < count and time.monotonic() < deadline:
        select.select([link.socket], [], [], 0.1)
        link.consume_input()
        while link.notifies():
            heard += 1
    return heard


def send_two_bulk_commits(cluster, last_words_of_bystander):
    with cluster.connect() as listener, cluster.connect() as bystander:
        listener.execute("LISTEN bulk")
        bystander.execute("LISTEN other")
        bystander.execute(last_words_of_bystander)
        cluster.sql("NOTIFY other")
        try:
            for _ in range(2):
                cluster.sql(f"SELECT count(pg_notify('bulk', rpad(n::text, 7000))) FROM generate_series(1, {COUNT}) n")
                assert hear(listener, COUNT) == COUNT
                print("heard one commit")
        finally:
            bystander.close()


def test_a_listener_that_has_caught_up_hears_a_second_bulk_commit(start_cluster):
    send_two_bulk_commits(start_cluster(standbys=0), "BEGIN")
