# What bounds statements of many rows?

**Page faults, fetches for keys that cannot exist, and misses that followed one another.**

In a profile of `bulk-insert`, 24% of the primary's time went to faulting in buffers that had just been freed, and nearly every
fetch looked for a UUID that the statement had only just drawn. Without those, it rose from 35 to 87 statements a second.
