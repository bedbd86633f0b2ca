"""A page with the table of limits, and a plot of throughput and latency around each fault."""
import matplotlib.figure

from .scenarios import Finding
from .timeline import Second


def write_report(results, directory):
    lines = ["# Limits under faults", "", "![Throughput and latency around each fault](faults.png)", "",
             "| Fault | Offered | Checkpoint lag then (worst), MiB | Measure | Found | Limit | |", "|---|---|---|---|---|---|---|"]
    for result in results:
        head = f"{result['name']} | {result['rate'] or 'flat out'} | {result['lag_mib']:.0f} ({result['worst_lag_mib']:.0f})"
        for finding in map(Finding._make, result["findings"]):
            lines.append(f"| {head} | {finding.name} | {finding.value:g} | {finding.limit} | {'' if finding.holds else '**missed**'} |")
            head = " | | "
    (directory / "report.md").write_text("\n".join(lines) + "\n")

    rows = (len(results) + 1) // 2
    figure = matplotlib.figure.Figure(figsize=(13, 0.5 + 2.2 * rows), layout="constrained")
    for number, result in enumerate(results, 1):
        curves = _plot(figure.add_subplot(rows, 2, number), result)
    figure.legend(handles=curves, loc="lower right", fontsize=8, ncols=3)
    figure.supxlabel("Seconds since the fault began. It lasts as long as the grey band.", fontsize=9)
    figure.savefig(directory / "faults.png", dpi=80)


def _plot(throughput, result):
    seconds = list(map(Second._make, result["timeline"]))
    times, latency = [second.at + 0.5 for second in seconds], throughput.twinx()
    throughput.axvspan(0, max(0.3, result["held_s"]), color="0.9")
    throughput.set_title(result["name"], fontsize=10)
    curves = throughput.plot(times, [second.tps / 1000 for second in seconds], color="tab:blue", label="throughput")
    throughput.set(ylabel="thousands a second", ylim=(0, 1.1 * max(second.tps for second in seconds) / 1000))
    curves += latency.plot(times, [second.p99_ms or None for second in seconds], color="tab:red", label="p99")
    curves += latency.plot(times, [second.max_ms or None for second in seconds], ":", color="tab:red", label="longest wait")
    latency.set(ylabel="ms", yscale="log", ylim=(1, 100_000))
    return curves
