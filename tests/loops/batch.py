"""Tries many generated loops: `python -m tests.loops.batch --seeds 1000:1300 --out FOLDER`.

Each prints a line of JSON. The folder of one that fails or is slow is kept, with its recipe; `--recipe` runs
such a file again, which can be cut down by hand, since every field has a default.
"""

import argparse
import json
import multiprocessing
import shutil
import sys
import tempfile
import time
import traceback
import warnings
from functools import partial
from pathlib import Path

import msgspec
import torch

from tests.loops.recipe import (
    Recipe,
    draw,
    draw_at_an_end,
    draw_with_breaks,
    draw_with_flat,
    draw_with_orders,
    draw_with_rounds,
    draw_with_whiles,
)
from tests.loops.replay import Wrong
from tests.loops.trial import Trial

SLOW_S = 75


def attempt(out, ddp, recipe):
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    folder, began_s = out / str(recipe.seed), time.monotonic()
    shutil.rmtree(folder, ignore_errors=True)
    trial = Trial(recipe, folder)
    try:
        result = {"happened": trial.under_ddp() if ddp else trial.under_firstfault()}
    except Wrong as wrong:
        result = {"wrong": str(wrong)}
    except Exception:  # the replay's own, which must not end the batch or pass for agreement
        result = {"wrong": traceback.format_exc(limit=-3)}
    took_s = round(time.monotonic() - began_s)
    (folder / "output").write_text(trial.output)
    if "wrong" not in result and took_s < SLOW_S:
        shutil.rmtree(folder, ignore_errors=True)
    return {"seed": recipe.seed, "took_s": took_s, **result}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0:10", help="FIRST:END[:STRIDE], or a list with commas")
    parser.add_argument("--recipe", type=Path, help="in place of seeds")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--out", type=Path)
    parser.add_argument("--ddp", action="store_true", help="check the replay against real DDP")
    parser.add_argument("--at-ends", action="store_true", help="put all faults at an epoch's end")
    parser.add_argument("--breaks", action="store_true", help="end each epoch early")
    parser.add_argument("--rounds", action="store_true", help="streams, plain calls and exports")
    parser.add_argument("--orders", action="store_true", help="odd loaders, schedulers and totals")
    parser.add_argument("--whiles", action="store_true", help="--rounds, in a `while`")
    parser.add_argument("--flat", action="store_true", help="gradients in a flat tensor")
    options = parser.parse_args()
    make = draw_with_breaks if options.breaks else draw_at_an_end if options.at_ends else draw
    make = draw_with_rounds if options.rounds else make
    make = draw_with_orders if options.orders else make
    make = draw_with_whiles if options.whiles else make
    make = draw_with_flat if options.flat else make
    if options.recipe:
        recipes = [msgspec.json.decode(options.recipe.read_bytes(), type=Recipe)]
    elif ":" in options.seeds:
        recipes = [make(seed) for seed in range(*map(int, options.seeds.split(":")))]
    else:
        recipes = [make(int(seed)) for seed in options.seeds.split(",")]
    out, wrong = (options.out or Path(tempfile.mkdtemp(prefix="loops-"))).absolute(), 0
    with multiprocessing.get_context("spawn").Pool(options.workers) as pool:
        for result in pool.imap_unordered(partial(attempt, out, options.ddp), recipes):
            print(json.dumps(result), flush=True)
            wrong += "wrong" in result
    print(f"{len(recipes) - wrong} of {len(recipes)} agree; the rest are in {out}")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
