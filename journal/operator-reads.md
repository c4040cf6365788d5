# Keeping operators' reads quick during a storm

Operators look exactly when the coordinators are busiest, and their queries must not slow a verdict.

## What failed

The API runs in its own process and folds the ledger itself, so I expected it to be independent of the deciding process. It was not: each read first asked that process for its live view, and waited for the answer. In the first full-size run (3,072 hosts, all on one saturated 32-core machine) the five deciding processes sat at 100% CPU. One route failed after its 10 s wait, and `firstfault explain` timed out at every endpoint, although each API process held the verdict.

| Option | Outcome |
|---|---|
| Wait for the live view and a majority barrier on every read | The failure above |
| Never ask; serve the local fold | Not tried. A cut-off coordinator would answer "no incident" with full confidence |
| Ask, wait at most 0.12 s, then answer from the last view and mark it stale | Chosen. The client prefers an unmarked answer, and warns when it has none |

The deciding processes' overload was a bug of its own and was fixed there too, so later timings do not isolate this change. A test freezes the deciding side to pin it.

## Where a command's time went

With routes at a few milliseconds, `firstfault status` still took 0.45 s of CPU. A profile gave 0.15 s to importing httpx and httpcore (httpx imports its own command line, and rich with it) and 0.16 s to loading the configuration. During the storm the medians were 0.44 to 0.60 s. The client now uses `http.client`, which is enough for one request on one connection. Tables are aligned by hand for the same reason.

`events --host` was the one command over a second (median 1.03 s, worst 1.42 s): it read every gateway's folder, 27 pages and 0.77 s of CPU. With a bitmask of hosts for each segment it is 2 pages and 0.04 s. A `--grep` that finds one line among 2.5 million fell from 19 s to 4.8 s by testing the bytes before decoding them. It still reads everything, and says so while it runs.

The route's worst case by host had two parts, which added up: the 0.12 s wait for a busy deciding process, then the search. They now overlap. The search also read every newest file whole, and made a call for each batch of other hosts. On the stored 2.4 million events of one storm, with the versions interleaved on a loaded machine, the median CPU time for 101 hosts went from 81 to 52 ms, and for a role that matches nothing in bulk from 136 to 1.4 ms. Searching each record's bytes for the host's name gave 49 ms, but helps only a few hosts at a time.

## Searching for text

`--grep` unpacked 560 MB in 430,000 batches: 3.6 s for one storm, and 34 s for ten.

| Option | For one storm |
|---|---|
| One zstd call for each record | 1.1 to 1.6 s of unpacking against 1.3; reading, decoding and scanning add 1.1 s |
| Threads | Not tried. They would take cores from a coordinator when it is busiest |
| A table of byte pairs for each segment, with NumPy | 6.1 s to build, and it would rule out little |
| Each segment's distinct lines, less digits and a to f | Chosen. A search takes no longer than any other command, and 0.5 s for ten storms |

Deleting the same characters from a line and from the search's text keeps one a part of the other, so nothing is missed.

At first one segment was indexed each half second, which I thought bounded the cost. It took a quarter of a core in a full-size storm, and a thread that computes makes every query wait for the interpreter after each system call: query p99 went from 46 to 117 ms to 94 to 171 ms. A process of its own would have ended that wait, but still taken the core in a storm. Now the work is cut into 3 ms slices, and none begins during a request or a storm. "The store did not grow" was no test for calm, since a healthy job stores metrics all the time. The price is that a search during a storm reads the storm's every line.

## A cursor on the wrong disk

A cursor is a position in one coordinator's files. Within one command the client stayed with that coordinator, but the next command began with the first in the file, and silently skipped or repeated events. The cursor now names its giver, and the others refuse it, which also removed the client's special case.

## Clock order needs more than the bundle

I first drew clock order from the verdict's bundle alone. For a fatal record, the commonest fault, that showed one host, because the verdict commits before anyone else's error arrives. Searching the store for each host's first error cost 1.3 s of CPU in one request. It is now a search that advances one bounded page for each request, on a route of its own, and the page draws everything else without waiting for it. Those errors are marked as later, since the verdict says nothing of them.

## Tokens, not client certificates

Agents use mutual TLS, and operators could have too. But a browser and Prometheus handle a header far more easily than a client certificate, and a browser offers a certificate or a cookie by itself, which is what makes cross-site requests work. A bearer token kept in the tab has no such ambient authority.

## A picture that lied

The chain was first drawn as a row of boxes, one for each `waits` link. A screenshot of a real hang showed the flaw: two ranks that each waited on the root were drawn one behind the other, an edge that the evidence does not have. It is now a tree, built from each link's `on_rank`.

## What a new operator misread

A model that had seen only the manual worked seventeen classes of incident on a local cluster. Every verdict was
right, and it still listed thirty faults, nearly all in words. It could not work two classes from the runbook,
and five only in part. The kinds were these.

| Kind | Example | What changed |
|---|---|---|
| True for the author, harmful for the reader | "One at a time can restart" meant that decisions resume afterwards. The reader took a second coordinator down, and lost the quorum | It says what happens meanwhile |
| The model's terms shown as facts | Survivors "wait for its return" in the graph of obligations, and train on in life | Screens say what the ranks do |
| Each moment true, the whole false | "Starting. Nothing needs you now" through three restarts that made no step | A second futile restart needs an operator |
| A baseline that had learned the fault | A slow host cost 0 ms, since its slow steps had become the usual ones | Its charge has its own usual step, from its certificate |
| No next step | A hung GPU's ticket named no GPU, and nothing to check | Advice goes by the typed kind of trouble, and is rendered when read, so it can improve without changing a verdict |
| Figures held in one coordinator's memory | Three stages of the response differed between coordinators, and vanished on a restart | Screens show only the three that are in the ledger |

Tests written by the authors had found none of these, since each asserted the sentence that its author meant.

## On a quiet machine

Every earlier figure came from a machine with other work. These are from `benchmarks/operator_reads.py --for-s 20`, from
the verdict on the dead GPU of `scenarios/tessellate.toml`. The whole job ran on one otherwise idle 32-core AMD EPYC
machine, which it loads to 32 to 41 by itself. The commits alternated, three runs each, with no TLS. A command has only
two to four samples in a run. The first pair ran while the machine's host was short of cores.

| Read, in seconds | `8488738` | `77e23f5` |
|---|---|---|
| Any route, worst | 0.50 | 0.35 |
| `status`, each run's median | 0.67, 0.51, 0.71 | 0.29, 0.18, 0.21 |
| The other short commands and `status`, worst | 1.01 | 0.63 |
| `export --trace`, worst | 1.51 | 0.68 |
| `doctor`, each run's worst | 1.13, 0.94, 0.92 | 1.15, 0.84, 0.81 |
| `events --grep` with no match, each run's median | 4.5, 3.6, 2.2 | 1.5, 0.71, 0.62 |
| The same, each run's worst | 5.3, 3.7, 2.6 | 1.5, 0.95, 1.6 |
| The page, each run's worst of 26 to 70 loads | 1.24, 0.97, 0.51 | 1.08, 0.53, 0.97 |

So the target of one second is still missed by an exhaustive search in two runs of three, and by the page and `doctor`
in one. `doctor` checked the whole file again for each coordinator, and no longer does; that has not been timed. The
other changes were timed together, so the shares below come from profiles.

- **Start-up.** The API's types imported the rules of blame, for one small type, which was a sixth of a command.
  Checking the whole configuration with pydantic was about half. A command that only reads now takes just the
  addresses from the file. An action still checks all of it.
- **No bytecode.** With `PYTHONDONTWRITEBYTECODE` set, a checkout is compiled again by every command. That may explain
  part of the 1 to 2.7 s that was seen earlier. Both commits above were compiled first.
- **Each page of a search waited** up to 0.12 s for a busy deciding process, and a storm has about 70 pages. Only the
  last one waits now.
- **The index** was put off until 10 s after a storm, and made no progress while requests kept coming.

| Way to speed up a search of one storm (4.3 s of CPU) | Outcome |
|---|---|
| Unpack a record's batches together and search them at once | 0.57 s against 0.65 s for a quarter of it. zstd's own time is the floor, 1.6 s in all |
| Four threads with `multi_decompress_to_buffer` | Unpacking took 0.95 s against 1.6, with more CPU, and the rest stays serial |
| Build the index in a child process under `SCHED_IDLE`, in a storm too | Chosen. It replaced the slices and the test for calm |

I had rejected a process because it would take a core in a storm. At idle priority it takes only a core that nothing
else wants. Under a container's CPU quota it does use some of that quota, which was not measured.
