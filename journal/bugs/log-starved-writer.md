# A primary whose log writer alone was starved stayed

## How it showed
Found by an independent test of the log. A neighbour outranked the writer's thread on its core, and `status` said Healthy.

## Cause
The trial took the mean over the workers, and the writer's thread is not among them.

## Fix
That thread is watched and tried too. Below 15% of the processor its share is the node's.

## Tests
`test_so_is_one_whose_log_writer_alone_gets_too_little_of_its_core`.

## Cost, and what remains
The writer's thread has twenty more timers a second, and is kept awake in a trial. One starved worker among many still goes unnoticed.
