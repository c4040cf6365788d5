# A rank that waited for a file was named when its agent was restarted

**Found by.** The developers, with a script, while trying the neighbours of another fix.

**How it showed.** A wait for a shared file had its verdict, which named nobody. Its agent was then killed, and a second
later the sound host was named: "stopped, with no agent". With that mended, it was named again as its new agent started.

**Cause.** There were two. A dead agent's last report counted for every idle rank, whatever it waited for. And a new
agent reads waits in the background, so its first report showed 58 s of stillness on nothing known.

**Fix.** A last report excuses the same ranks as a live one. A new agent says that it has yet to read an older wait, for
at most 5 s, and no hang is named meanwhile.

**Test.** `test_a_rank_that_waits_for_a_file_is_not_named_when_its_agent_dies` in `tests/virtual/test_innocents.py`,
`test_a_rank_is_not_named_before_its_new_agent_has_read_what_it_waits_for` in `tests/attribution/test_scope.py`, and
`tests/bugs/rules/reader_and_new_agent.py`.

**What else was tried, and costs.** Reading the wait before the first report was rejected, since a read of a hung
process's memory can block. The first virtual test passed without the fix, because its stand-in started too quickly; it
now has none.
