# Our TLS records broke three rules of RFC 8446

## How it showed

[A review](../tls-records-review.md) found them. None let a byte be read or forged.

## Cause

- The writer never heard that the reader had failed. It went on sending data after a bad record or a fatal alert, and sent no alert.
- A KeyUpdate, or a ticket's header, was taken only if one record had all of it.
- `user_canceled` ended the reading, although only `close_notify` and errors do.

## Fix

The next write after a failure sends the alert and fails (TR4). Messages of the handshake are put together across records. `user_canceled` is skipped.
What a forged record decrypts to is also wiped from the reader's buffer.

## Tests

`GeneratedRecordsGiveTheBytesThatOpensslGives` and `AfterABadRecordThePeerGetsAnAlertAndNoData` in `src/io/tls_records_test.cc`.

## Cost

Two atomic loads for each write. It was not measured.
