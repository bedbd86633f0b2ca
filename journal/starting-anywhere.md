# Starting anywhere

**In short.** A worker's `Ring` has named operations and two implementations. The one on epoll and threads keeps 87% of the rate. An embedded database
runs the same storage node as a cluster, over sockets that no other process can reach.

## Without io_uring

Container runtimes forbid `io_uring_setup`, and then not even `status` ran. Callers filled in the kernel's request structure themselves, so nothing
could stand in for it.

| Option | |
|---|---|
| Interpret the kernel's structures in user space | Not built. No caller would change, but a flag that the interpreter did not know would be dropped in silence, and one of them makes writes durable |
| Try each call on a socket at once, and wait only after EAGAIN | Not built. A task on a fast socket would never yield, and the batches that come from sending at the end of a turn would go |
| **Named operations, queued until the end of the turn** | Chosen. Both implementations schedule tasks alike |

Sockets are watched by edge. A receive that did not fill its buffer marks the socket as drained, so a request costs two system calls and a share of one `epoll_wait`.
The kernel reuses a closed socket's number, so each descriptor has a serial number too.

On 12 cores at scale 2048, one run each:

| | io_uring | epoll |
|---|---|---|
| Transactions a second | 84,700 | 74,100 |
| The primary's CPU for one, us | 35.4 | 39.8 |
| The memory nodes' | 10.5 | 10.9 |
| The storage nodes' | 11.3 | 17.0 |

There is no flag to choose. Tests forbid the system call, as a runtime does.

A disk request that ends with EAGAIN, EINTR or ECANCELED was never attempted. It is made again as a plain call on a thread. Asking the ring again would fail for
as long as the process is at its limit of threads. We took one more attempt for enough. But without io_uring both attempts are the same call, so two such results in a row halted a keeper, and
temporary files made no second attempt at all. Both now go on for a second. `test/operations/test_passing_disk_errors.py` fails three calls of every five.

## The image

No runtime would start a container on our machine: Docker had no engine, and Podman's `crun` does not support its hybrid cgroups. So the image has never been built.
Each stage's commands were run in a fresh `debootstrap --variant=minbase` instead. The first installed its packages, configured the build and packed a program that had been
compiled outside. The second installed that .deb, ran `set-up`, and served a cluster of three zones as the user `spillway` without io_uring. Neither lacked a package.

## The embedded database

The example used to start its nodes on ports of loopback, where every user of the machine could connect, and it got other ports at each start although a keeper's
directory records its address. Calling the keeper directly would have been a second path for commits. So the environment got a network of socket pairs, in which every
address is free.

## Files from other systems

A carriage return is dropped from a password file and a role's file, but not from the master secret: a running cluster's keys may have been derived with it.
We first meant to refuse passwords beyond ASCII, as CREATE USER did. That would have locked out those whose password is already in its normal form, so libidn's SASLprep
now prepares them in both places.
