# Two replaced keepers that booted again made the database nodes depose each other

## How it showed
Found by an independent test of elections. One had missed its replacement, and the other was empty.

## Cause
A standby's poll ended with the first majority of whichever membership was shown. Those two made one, and heard no writer.

## Fix
If the standby or etcd remembers later keepers, the poll waits for their answers.

## Test
`Identity.FormerKeepersThatAnswerFirstMakeNoVacancy`.
