# Promises about memory that had been narrowed, and old doubts about folds

A review of the documents found them. Most stay open.

| Bug | Outcome | Test |
|---|---|---|
| N4: 10,000 connections need TLS 1.3 with AES-256-GCM | The server chooses that cipher whenever a client offers it, which costs speed on clients without AES in hardware. **Open** for the others: OpenSSL's session makes a connection 37 KiB, so 361 MiB of a budget of 288. A fix needs a second record layer of our own, and the first has had no review | `TlsRecords.AClientThatPrefersAnotherCipherTakesNoMoreMemory`, "a crowd with an older TLS" |
| M1: the directory takes 1/950 of data that is all hot | **Open.** The entries alone are 1/1024, and have no spare byte. Without the leeways, the blocks' headers would still exceed that. No smaller entry was tried | "directory of data that is all hot" |
| known-67: a write after a truncation meets a damaged fold | **Does not repeat.** Whoever has replaced a tree reads nothing of the old one | `Folding.ThatDamageHasStoppedLetsATruncationWriteTheKeysOfTheDamagedLeaf` |
| known-68: a fold gives a serializable reader `40001` | [Fixed in part](txn-fold-beside-a-serializable-reader.md) | `IsNoConflictForASerializableReader` |
| known-68: the first NOWAIT payment behind a held batch | **Repeats, and is no bug.** The row is locked at that moment, and NOWAIT asks for the error | `HeldBatch.ItGivesWayToAPaymentThatWillNotWaitToo` |
| known-63: a store that cannot fold as fast as redo comes | **Repeats on the disk, slightly, and was left.** With 20 ms for each access its runs reached 1.48 times the pages, where folding is at full speed from 1.44. That pressure has no cap, so it overtakes the others. Its memory was not measured | `PageStore.OneThatCannotFoldAsFastAsRedoComesFallsBehindAndStopsGrowing` |
