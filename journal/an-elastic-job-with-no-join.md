# An elastic job whose script never joins

## The problem

`--elastic` with a stock script, such as one of Lightning's, trained until its first fault. Nothing watched its ranks, since an elastic script begins the watch in `join`, and no replacement could come in.

## Options

| Option | Why not, or what it costs |
|---|---|
| Search the script's text for `join` | A framework or another module may call it |
| Refuse at the start-up time-out | That is half an hour by default, and a slow start looks the same |
| Refuse any `init_process_group` before `join` | A job of one replica may make its world first, and a child may have a world of its own |
| **Refuse a world that spans replicas, or an optimizer's step in a rank that has not imported `firstfault.torch`** | Chosen. Either comes before the second update |

A script may try its optimizer out before it joins, so one that has imported the package is refused only if it exits without joining. The refusal goes on the rank's board, as any other does, so the job ends with those words and no verdict.
