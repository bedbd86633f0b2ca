# What monitoring and TLS cost the main job

**In short.** Metrics, which are always on, cost under 2% by a profile. TLS on every connection costs 10 to 25%.

## Metrics and the status page

The features for operators were to cost at most 3%, with TLS off. We measured on the standard rig at scale 1024, flat
out, on a 32-core Xeon VM, with every node scraped and the status page asked once a second. We used two measures, since
runs differ by more than 3% from one to the next:

- **A profile** of all nodes, twice, 4 s each, with inlined code traced to its source. Counters and histograms had 0.62%
  and 0.72% of the samples. *All* readings of the clock, most of them for deadlines, had 1.0% and 0.8%. Serving the
  metrics, logins and OpenSSL had 0.02% at most. So 1.7% is an upper bound for all but what they push out of the
  processor's caches.
- **Taking them out.** A scratch build had no counters, histograms, timestamps for them, or password, and was not
  scraped. It ran as one database node and the real build as the other, over the same data, and they took turns of 3 s
  by `switchover`. Then they swapped places, on a fresh load. The other nodes were the real build throughout.

| | Real | Without | Each real turn against its two neighbours (30 turns; two standard errors) |
|---|---|---|---|
| Transactions a second | 194,300 and 183,500 | 194,300 and 185,200 | -0.6% +- 2.5% |
| Primary's CPU, us each | 45.8 and 45.5 | 45.1 and 45.0 | +1.3% +- 2.8% |

The turns alone do not quite exclude 3%. The profile does, and they agree with it. Logging in is in neither measure.

## TLS

TLS is no longer the only way to encrypt between nodes: see [roles and encryption](roles-and-encryption.md).

`up --tls` encrypts between all nodes, to etcd and to the clients. We ran the main job flat out at scale 1024, with 512
clients and 13 workers on 26 cores, in two alternating runs each. Second by second over four seconds, it did 171,000 to
182,000 a second without, and 148,000 to 166,000 and 127,000 to 146,000 with. So it costs 10 to 25%, which includes
pgbench's own share.
