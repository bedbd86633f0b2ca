"""Turns the runs of a working day into a table and a plot of latency over time."""
import math

P99_LIMIT_MS, WAIT_LIMIT_MS, SLOWDOWN_LIMIT = 10, 250, 3


def table(runs, slowdown_rate):
    """A star marks a figure that misses the target. The job's own time has one only at `slowdown_rate`.
    The last columns are the p99 of the log's batches and of misses, the threads that waited for a core, and the cores withheld."""
    alone = {run["job"]: run["seconds"] for run in runs if not run["rate"]}
    lines = [f"{'job':8}{'rate':>7}{'p50 ms':>8}{'p99 ms':>9}{'max ms':>8}{'sent: p99':>10}{'max':>5}{'job s':>8}{'alone s':>8}   log  miss workers keepers memory steal"]
    for run in runs:
        if run["rate"]:
            seconds = alone.get(run["job"])
            slow = seconds is not None and run["rate"] == slowdown_rate and run["seconds"] > SLOWDOWN_LIMIT * seconds
            lines.append(f"{run['job']:8}{run['rate']:7}{run['p50_ms']:8.1f}{run['p99_ms']:8.1f}{' *'[run['p99_ms'] > P99_LIMIT_MS]}"
                         f"{run['max_ms']:7.0f}{' *'[run['max_ms'] > WAIT_LIMIT_MS]}{run['p99_sent_ms']:10.1f}{run['max_sent_ms']:5.0f}"
                         f"{run['seconds']:7.1f}{' *'[slow]}"
                         + (" " * 7 if seconds is None else f"{seconds:7.1f}") + f"{run['log_ms'][0]:6.1f}{run['miss_ms'][0]:6.1f}"
                         + "{workers:8.1f}{keepers:8.1f}{memory:7.1f}".format(**run["ready"]) + f"{run['steal']:6.1f}")
    lines += [f"{run['job']} at {run['rate']} failed: {run['error'][:100]}" for run in runs if "error" in run]
    return "\n".join(line.rstrip() for line in lines)


def plot(runs, path):
    import matplotlib  # Only this needs it.
    matplotlib.use("Agg")
    import matplotlib.pyplot as pyplot

    runs = [run for run in runs if run["rate"]]
    jobs, rates = (list(dict.fromkeys(run[key] for run in runs)) for key in ("job", "rate"))
    columns = min(4, len(jobs))
    rows = math.ceil(len(jobs) / columns)
    figure, panels = pyplot.subplots(rows, columns, figsize=(3 * columns + 1, 2.2 * rows + 0.6), sharey=True, squeeze=False,
                                     layout="constrained")
    for run in runs:
        if not run["timeline"]:  # Under a backlog, no payment that was due beside a short job may have ended yet.
            continue
        panel, color = panels.flat[jobs.index(run["job"])], f"C{rates.index(run['rate'])}"
        times, p99s, longest = zip(*run["timeline"])
        panel.plot(times, p99s, color=color, linewidth=1.2, label=f"p99 at {run['rate']:,} a second")
        panel.plot(times, longest, color=color, linewidth=0.6, alpha=0.5, label="longest wait")
    for job, panel in zip(jobs, panels.flat):
        panel.set(title=job, yscale="log")
        panel.axvline(0, color="grey", linewidth=0.5)
        for limit in P99_LIMIT_MS, WAIT_LIMIT_MS:
            panel.axhline(limit, color="grey", linestyle=":")
    for panel in panels.flat[len(jobs):]:
        panel.remove()
    panels.flat[0].legend(fontsize="x-small")
    figure.supxlabel("seconds since the job began")
    figure.supylabel("latency of payments, ms")
    figure.savefig(path, dpi=90)
