"""A program outside this project is built against the library, by the text of docs/guide/library.md."""
import re
import shutil
from pathlib import Path

import pytest

from harness import SPILLWAY

from .tools import run

ROOT = Path(__file__).parents[2]


def example(language):
    return re.search(rf"```{language}\n(.*?)```", (ROOT / "docs" / "guide" / "library.md").read_text(), re.DOTALL)[1]


def test_the_example_builds_and_runs_as_another_project(tmp_path):
    (tmp_path / "spillway").symlink_to(ROOT)
    (tmp_path / "CMakeLists.txt").write_text(example("cmake"))
    shutil.copy(ROOT / "examples/ledger.cc", tmp_path / "main.cc")
    shutil.copy(ROOT / "examples/local_cluster.h", tmp_path)
    run("bash", "-c", example("sh"), cwd=tmp_path)

    # Compiling the engine again would take minutes, so its archives are borrowed, and only the program's own steps run.
    build = tmp_path / "build"
    steps = [step for step in run("ninja", "-t", "commands", cwd=build).splitlines() if "application.dir" in step]
    for archive in set(re.findall(r" spillway/(src/\S+\.a)", steps[-1])):
        (build / "spillway" / archive).symlink_to(SPILLWAY.parent.resolve() / archive)
    for step in steps:
        run("bash", "-c", step, cwd=build)
    run(build / "application")


def test_the_examples_build_with_gcc_against_the_installed_library(tmp_path):
    build = tmp_path / "build"
    run("cmake", "--install", SPILLWAY.parent, "--prefix", tmp_path / "installed")
    (tmp_path / "installed").rename(tmp_path / "moved")
    run("cmake", "-S", shutil.copytree(ROOT / "examples", tmp_path / "examples"), "-B", build, "-G", "Ninja",
        "-DCMAKE_CXX_COMPILER=g++", f"-DCMAKE_PREFIX_PATH={tmp_path / 'moved'}")
    assert str(ROOT) not in run("ninja", "-t", "commands", cwd=build)
    run("ninja", cwd=build)
    run(build / "ledger_example")
    assert [run(build / "embedded_example", cwd=tmp_path).splitlines()[-1] for _ in range(2)] == ["run 1", "run 2"]


@pytest.mark.slow
def test_commits_succeed_beside_a_body_that_computes_for_seconds(tmp_path):
    run("cmake", "--install", SPILLWAY.parent, "--prefix", tmp_path / "installed")
    (tmp_path / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.25)
        project(LongBody LANGUAGES CXX)
        find_package(Spillway REQUIRED)
        add_executable(long_body {Path(__file__).with_name("long_body.cc")})
        target_link_libraries(long_body PRIVATE Spillway::spillway)""")
    build = tmp_path / "build"
    run("cmake", "-S", tmp_path, "-B", build, "-G", "Ninja", "-DCMAKE_CXX_COMPILER=g++", f"-DCMAKE_PREFIX_PATH={tmp_path / 'installed'}")
    run("ninja", cwd=build)
    printed = run(build / "long_body", tmp_path / "data").splitlines()
    assert [line for line in printed if not line.startswith("[")] == []  # The others are the library's log.
