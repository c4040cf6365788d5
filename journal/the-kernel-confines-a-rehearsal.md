# The kernel confines a rehearsal

## The problem

`--rehearse` ran the script among the user's real files, kept a copy of each that Python announced it would replace, and put those back at the end. That took 297 lines, which knew of `torch.save`, safetensors, renames, links and the words of shell commands. Three known issues were left, and each was a way to write that the list lacked: another program overwrote a real file, a real run's newer file was moved aside, and an unpacked file was put back raw.

## Options

Seven kinds of write were tried on bare processes, among them another program, `mmap` and `tar`.

| Option | Real files changed | Why not, or what it costs |
|---|---|---|
| Nothing | 7 of 7 | |
| An overlay on the working folder | 1 | It misses a write elsewhere |
| Landlock alone | 0 | Every write fails, so a script that keeps a log cannot be rehearsed. It does not cover `chmod` or `utime` |
| Both | 0 | It needs both features, and a file system that is mounted below the overlay is hidden, or else writable |
| **Overlays in a mount namespace whose other mounts are read-only; Landlock where there is none** | 0 of the 13 in `tests/run/test_confinement.py` | Chosen. Either feature is enough |

With neither, the command is refused. There is no flag to run unconfined, since a plain run with another checkpoint folder is that.

## What it took

- **One namespace for all ranks.** Two overlays may not share an upper folder, and a rank must see what another has unpacked. A child builds it, the command holds it open by a descriptor, and each rank enters it just before `exec`, so its pid and its parent are as ever.
- **More than the working folder.** Compilers and model hubs write under the home and temporary folders, so those have overlays too.
- **Changes go to the temporary folder, not to `--log-dir`**, which is often on a network file system that cannot be an upper layer, or is small.
- **Paths go to the kernel as `/proc/self/fd/N`.** A comma or a colon in a folder's name would split the mount's options.
- **Mounts below an overlay are bound again**, read-only. A data set that is mounted within the working folder would otherwise look empty.

`/dev/shm` stays writable, since ranks meet their agents there. It has not been tried on NFS or Lustre, where an overlay that cannot be mounted leaves its folder read-only.
