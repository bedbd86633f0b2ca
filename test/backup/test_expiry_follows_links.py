"""`expire-backups --in DIR` neither removes nor counts a backup to which a symbolic link leads out of DIR."""
from harness import run_spillway


def test_a_backup_in_another_directory_outlives_an_expiry_that_sees_a_link_to_it(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    daily, kept_for_the_auditors = tmp_path / "daily", tmp_path / "vault" / "2026"
    cluster.run("backup", "--to", kept_for_the_auditors)
    cluster.run("backup", "--to", daily / "monday")
    (daily / "year-end").symlink_to(kept_for_the_auditors)

    print(run_spillway("expire-backups", "--in", daily, "--keep", 1).stdout)
    run_spillway("check-backup", "--from", kept_for_the_auditors)


def test_a_link_to_another_directory_does_not_push_out_the_last_backup_of_this_one(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    daily = tmp_path / "daily"
    cluster.run("backup", "--to", daily / "monday")
    cluster.run("backup", "--to", tmp_path / "scratch" / "before-the-migration")
    (daily / "latest").symlink_to(tmp_path / "scratch" / "before-the-migration")

    print(run_spillway("expire-backups", "--in", daily, "--keep", 1).stdout)
    run_spillway("check-backup", "--from", daily / "monday")


def test_an_incremental_backup_finds_its_base_through_a_link_in_another_directory(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    for day in "monday", "tuesday":
        cluster.run("backup", "--to", tmp_path / "daily" / day, "--incremental")
    (tmp_path / "latest").symlink_to("daily/tuesday")
    run_spillway("check-backup", "--from", tmp_path / "latest")
