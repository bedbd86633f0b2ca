"""libpq with a deadline on every answer, and nothing between the test and what the server said."""
import itertools
import os
import select
import socket
import time

from psycopg import OperationalError, pq


class Lost(Exception):
    """The connection has ended, or stayed silent, without an answer."""


class Silent(Lost):
    """It was still open when the time was up."""


class Refused(Exception):
    def __init__(self, sqlstate, message, is_fatal=False):
        super().__init__(f"{sqlstate} {message}")
        self.sqlstate, self.is_fatal = sqlstate, is_fatal


def _text(value):
    return None if value is None else value.decode()


class Connection:
    def __init__(self, dsn, timeout_s=60):
        self.dsn, self._timeout_s = dsn, timeout_s
        self._prepared, self._names = {}, (f"kept_{number}".encode() for number in itertools.count())
        # The audits compare tables with their indexes, which the planner would not choose for reading all rows.
        self._link = pq.PGconn.connect(f"options='-c enable_seqscan=off' {dsn} connect_timeout=2".encode())
        if not self.is_open():
            raise Lost(self._link.error_message.decode().strip())

    @classmethod
    def to_leader(cls, dsns, timeout_s=60):
        for dsn in dsns[:-1]:
            try:
                return cls(dsn, timeout_s)
            except Lost:
                pass
        return cls(dsns[-1], timeout_s)

    def is_open(self):
        return self._link.status == pq.ConnStatus.OK

    def is_on_standby(self):
        return self._link.parameter_status(b"in_hot_standby") == b"on"

    def close(self):
        self._link.finish()

    def run(self, statements, pipelined=False):
        """Sends them in one go, as one query or as an extended-protocol pipeline. Returns the rows of each."""
        return self._gather((self._pipeline if pipelined else self._query)(statements, time.monotonic() + self._timeout_s))

    def run_many(self, statement, parameter_lists):
        """In one pipeline, as a driver sends a batch. Returns the rows of each."""
        def send():
            self._link.send_prepare(b"", statement.encode())
            for parameters in parameter_lists:
                self._link.send_query_prepared(b"", [str(parameter).encode() for parameter in parameters])

        return self._gather(self._in_pipeline(send, time.monotonic() + self._timeout_s))[1:]

    def prepare(self, statement):
        """Returns its name."""
        name = next(self._names)
        self._call(self._link.send_prepare, name, statement.encode())
        return name

    def run_in_flight(self, requests):
        """Each is a list of names with their parameters, and has a Sync of its own. Yields the rows or the failure of each."""
        deadline, ending = time.monotonic() + self._timeout_s, None

        def send():
            self._link.enter_pipeline_mode()
            for request in requests:
                for name, parameters in request:
                    self._link.send_query_prepared(name, [str(parameter).encode() for parameter in parameters])
                self._link.pipeline_sync()

        def results(is_first):
            if is_first:
                self._cork(True)  # libpq sends at each Sync.
                send()
                self._cork(False)
            yield from self._results_until_sync(deadline)

        for number in range(len(requests)):
            try:
                yield ending or self._gather(results(number == 0))
            except (Lost, Refused) as failure:
                if not self.is_open():  # N9: a FATAL speaks of all that are unanswered, and an ERROR only of its own.
                    ending = failure if getattr(failure, "is_fatal", True) else Lost("the connection has ended")
                yield failure
        if self.is_open():
            self._link.exit_pipeline_mode()

    def _cork(self, is_corked):
        with socket.socket(fileno=os.dup(self._link.socket)) as own:
            own.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_corked)

    def copy(self, statement, text):
        self._gather(self._copy(statement, text, time.monotonic() + self._timeout_s))

    def run_unprepared(self, statement, parameter):
        """Returns each row as a dictionary."""
        return self._call(self._link.send_query_params, statement.encode(), [str(parameter).encode()])[1]

    def run_prepared(self, statement, parameter):
        """As a driver that keeps its statements does: it asks for the names of the columns once, and again only after an error."""
        if not (kept := self._prepared.pop(statement, None)):
            name = self.prepare(statement)
            kept = name, self._call(self._link.send_describe_prepared, name)[0]
        name, columns = kept
        rows = self._call(self._link.send_query_prepared, name, [str(parameter).encode()])[1]
        self._prepared[statement] = kept
        return [dict(itertools.zip_longest(columns, row.values(), fillvalue="?")) for row in rows]

    def _call(self, send, *arguments):
        """Returns the names of the result's columns, and its rows by those names."""
        columns = []

        def results(deadline):
            send(*arguments)
            while result := self._next_result(deadline):
                columns[:] = [result.fname(column).decode() for column in range(result.nfields)]
                yield result

        rows, = self._gather(results(time.monotonic() + self._timeout_s))
        return columns, [dict(zip(columns, row)) for row in rows]

    def _gather(self, results):
        refusal, answers = None, []
        try:
            for result in results:
                if result.status in (pq.ExecStatus.COMMAND_OK, pq.ExecStatus.TUPLES_OK):
                    answers.append([[_text(result.get_value(row, column)) for column in range(result.nfields)]
                                    for row in range(result.ntuples)])
                elif sqlstate := result.error_field(pq.DiagnosticField.SQLSTATE):
                    refusal = refusal or Refused(sqlstate.decode(), result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY).decode(),
                                                 result.error_field(pq.DiagnosticField.SEVERITY_NONLOCALIZED) == b"FATAL")
                elif result.status == pq.ExecStatus.FATAL_ERROR:
                    raise Lost(result.error_message.decode().strip())
        except (Lost, OperationalError) as failure:
            self.close()
            raise refusal or (Silent if isinstance(failure, Silent) else Lost)(str(failure).strip().split("\n")[0]) from None
        if refusal:
            raise refusal
        return answers

    def _query(self, statements, deadline):
        self._link.send_query("; ".join(statements).encode())
        while result := self._next_result(deadline):
            yield result

    def _copy(self, statement, text, deadline):
        self._link.nonblocking = 1
        for result in self._query([statement], deadline):
            yield result
            if result.status == pq.ExecStatus.COPY_IN:
                self._link.put_copy_data(text.encode())
                self._link.put_copy_end()
                while self._link.flush():
                    if not any(select.select([self._link.socket], [self._link.socket], [], max(0, deadline - time.monotonic()))):
                        raise Lost(f"not taken in {self._timeout_s} s")
                    self._link.consume_input()
        if self.is_open():
            self._link.nonblocking = 0

    def _pipeline(self, statements, deadline):
        def send():
            for statement in statements:
                self._link.send_query_params(statement.encode(), [])

        return self._in_pipeline(send, deadline)

    def _in_pipeline(self, send, deadline):
        self._link.enter_pipeline_mode()
        send()
        self._link.pipeline_sync()
        yield from self._results_until_sync(deadline)
        self._link.exit_pipeline_mode()

    def _results_until_sync(self, deadline):
        while (result := self._next_result(deadline)) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
            if result:
                yield result
            elif not self.is_open():
                raise Lost("the connection has ended")

    def _next_result(self, deadline):
        while self._link.is_busy():
            if not select.select([self._link.socket], [], [], max(0, deadline - time.monotonic()))[0]:
                raise Silent(f"no answer in {self._timeout_s} s")
            self._link.consume_input()
        return self._link.get_result()
