# An export carries its phase

**The problem.** Eight finds (saves-2 to 5, 8, 9, 13 and 16) came from one guess: `start_from` took every folder for the end
of an unknown loop. A checkpoint is always of a loop's top or end, and of the same script. An export may be made between any
two lines, and may be loaded by another script.

**Options.**

1. Refuse any script with phases until it gives `next_phase`. A prototype passed saves-2, 3 and 8 so. But it refused scripts with
   absolute totals, which loaded rightly, and no value is right in the middle of an epoch whose total is `job.step + 10`.
2. Put the whole course into the export, and load it as a checkpoint. That runs the lines after the loop again, so
   `scheduler.step(); job.export(...)` steps twice. A fine-tuning script would also skip as many phases as the first script had.
   Not built.
3. Run those lines again, and reload when the script comes to `job.export`. An export under `if loss < best:` is not reached a
   second time. Not built.
4. A bookmark, which was chosen.

**The bookmark** has the phase, a hash of its item, and which of its lines had changed the state. Digests from the phase's opening
and the loop's end show that. It is followed only if the new script's items have that hash.

An export among the lines after a loop cannot know what the rest of them will do. So as that phase ends, each rank leaves a small
file beside the export, with the plain values as they are then. The next job loads those, and opens the next phase. If the
rest changed a tensor, or the exporter died first, there is no such file. The lines then run again if none had changed anything
before the export. Otherwise the job is refused, with both values of `next_phase`.

**What it costs.** One more digest of the state in each phase, and up to three more for an export after a loop. A second script
whose items equal the first's is taken for the same script. It logs the phase in which it goes on, and is refused if none is left.

**Result.** All eleven cases pass, ten of them by loading rightly. saves-16 is refused.
