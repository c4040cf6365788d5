"""`firstfault stop --now --failed=REASON`, as train.sbatch calls it, must end the job as failed.

--control: with no --failed, it must end as stopped.
"""

from kit import CONTROL, main, need


def show(bench):
    bench.site(["h0"], more='[job]\nhosts = "h0"\nranks_per_host = 1\n')
    bench.agent("h0", "sleep", 300)
    need("the job", lambda: "begins" in bench.call("firstfault", "history").stdout)
    done = bench.call(
        "firstfault",
        "stop",
        "--now",
        "--yes",
        "--wait",
        0,
        *([] if CONTROL else ["--failed=it crashed"]),
    )
    end = need(
        "the end", lambda: [row["text"] for row in bench.ask("history") if row["kind"] == "end"], 20
    )[0]
    return (
        "(stopped)" if CONTROL else "(failed)"
    ) not in end, f"stop exits {done.returncode}; {end}"


main(show)
