from harness import eventually


def catch_up(cluster):
    """Until each keeper has archived what was committed before the call. Later ticks keep a bucket's lag above zero."""
    end = cluster.metrics(cluster.primary()["name"])["spillway_log_end_bytes"]

    def archived(keeper):
        metrics = cluster.metrics(keeper)
        return metrics["spillway_store_applied_position"] - metrics["spillway_archive_lag_bytes"]

    eventually(lambda: all(archived(f"storage-{number}") >= end for number in range(3)))
