"""Turns the results of a comparison into a table and a plot of latency against throughput."""
import matplotlib

matplotlib.use("Agg")
import matplotlib.pyplot as pyplot

LABELS = {"spillway": "Spillway", "all-local": "Spillway, all data local",
          "no-memory-nodes": "Spillway, no memory nodes", "postgres": "PostgreSQL 15, all data in RAM"}


def table(results):
    lines = ["| System | Workload | Per second | p50 ms | p99 ms | Misses | Bytes moved | CPU us: primary, memory, storage "
             "| Data / cache |", "|---" * 9 + "|"]
    for result in results:
        cost = result.get("per_transaction", {})
        misses = cost.get("remote_reads", 0) + cost.get("storage_reads", 0)
        cpu = ", ".join(f"{cost.get(role + '_cpu_us', 0):.1f}" for role in ("primary", "memory", "storage"))
        costs = (f"{misses:.2f}", f"{cost.get('remote_bytes', 0):,.0f}", cpu) if cost else ("",) * 3
        cells = (LABELS[result["system"]], result["workload"], f"{result.get('peak_tps', result.get('tps')):,}",
                 result.get("p50_ms", ""), result.get("p99_ms", ""), *costs, result.get("data_to_cache", ""))
        lines.append("| " + " | ".join(map(str, cells)) + " |")
    return "\n".join(lines)


def plot(results, path):
    figure, panels = pyplot.subplots(1, 2, figsize=(11, 4), sharey=True, layout="constrained")
    for panel, mix in zip(panels, ("uniform", "regulars")):
        for result in results:
            if result["workload"] == mix and result["curve"]:
                rates, _, p99s = zip(*result["curve"])
                panel.plot([rate / 1000 for rate in rates], p99s, marker="o", label=LABELS[result["system"]],
                           color=f"C{list(LABELS).index(result['system'])}")
        panel.axhline(10, color="grey", linestyle=":")
        panel.set(title=mix, xlabel="thousand transactions a second", yscale="log", xlim=0)
        panel.set_yticks([1, 3, 10, 30, 100], labels=["1", "3", "10", "30", "100"])
    panels[0].set_ylabel("p99 of payments, ms")
    panels[0].legend(loc="lower right", fontsize="small")
    figure.savefig(path, dpi=100)
