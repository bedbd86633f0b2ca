# Restarted keepers wait for the record (known-84)

Former keepers on old disks elected a primary while all who knew better were silent. That lies within A1, and [was taken for a limit](records-only-forbid.md#what-no-protocol-can-tell), since the same answers follow a power cut with etcd down.
The two runs can indeed not be told apart. But a fault may cost time and never a right answer, so both now wait (EL12).

A joint membership is recorded in etcd before it takes effect. So if etcd names these keepers after they have all been heard, none has been replaced.

## Options

| Option | Verdict |
|---|---|
| Wait until etcd answers, even if it is empty | SPIN finds the loss: "a silent or wiped etcd confirms" in `test/test_log_model.py` |
| Let a database node confirm when etcd cannot | SPIN finds the loss: "a stale witness confirms" |
| Demand a record of the very same step | SPIN finds a power cut that does not heal, since only joint steps are recorded first |
| Demand a record for every log that has had a writer | A first start that is interrupted would need the operator, and so would stored data that comes without etcd's directory, as all fixtures in `test/old_data` do |
| Note in the control file that a record exists | It changes a stored format for one bit. A mark in the timeline's id is as durable, as for overrides (LI7). Chosen |
| Demand a signature on the record | A change of the secret would need the operator. Whoever can forge a record can also put an old one back, so a signature adds nothing to a confirmation |
| Make a running writer wait too, before it admits restarted keepers | Not needed. One that has stood still stops (CT6), and one that reaches neither etcd nor the keepers steps down within a second |

## What it costs

- After a power cut there is no primary until etcd is back. If etcd has lost its disk too, the operator vouches for most keepers.
- The first primary of a log waits for its record to be written, for a second at most.
- A cluster whose etcd was down for all of its first life has no record, and needs the word after a power cut.

## What remains

Former keepers still elect a primary if every witness that knows better is silent and one of these holds:

- etcd has been put back to the time of their disks. That is byte for byte a power cut after which etcd returns, which must heal.
- etcd answers and is empty, and their disks are from 0.5.0 or earlier, or from before the first commit. Those are byte for byte an upgrade or a first start.
- Their disks are from before the first primary, or the writer is a program that uses the library and supplies no record.

Such a primary stops [once a witness is back](late-evidence.md).
