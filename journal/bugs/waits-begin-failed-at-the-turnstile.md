# BEGIN and DISCARD ALL timed out at the turnstile

## How it showed

An independent test of earlier fixes found it. JDBC in simple mode sends an INSERT behind BEGIN without waiting. BEGIN got `57014`, the INSERT committed by itself, and the rollback left the row.
PgBouncer reused a connection whose `DISCARD ALL` had failed, with the former client's settings and temporary table.

## Cause

[The time in line](waits-timeout-at-the-turnstile.md) counted towards the timeout of any statement.

## Fix

A statement that controls the transaction or the session is not charged with that time, nor failed by a cancel request that came before its transaction began. Its first word decides, since it is not parsed yet.

## Tests

`Waits.TheTurnstileFailsNoStatementThatControlsTheTransactionOrTheSession` and `test/clients/test_begin_at_the_turnstile.py`.

## Cost

A BEGIN whose timeout passes in the line goes on without a place, so short timeouts let more transactions in under overload. The rate was not measured.
