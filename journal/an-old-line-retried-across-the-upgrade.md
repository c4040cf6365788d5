# An old fatal line that is retried across the upgrade is stored twice

**Found by.** An independent model tester (again-d10). It stays open.

**How it shows.** 0.2.0.dev1 acknowledged a post with a fatal line over a day old. Its retry after the upgrade gets
other ids, and stores that line again. It convicts nobody.

**Cause.** That release chose the line's lane by its age when it came. The lane now follows from the post alone, [so
that ids never change](a-post-changed-its-ids-after-a-day.md).

**Why it stays.** No fix has been tried. The post alone does not say which ids it got then, so that too would take a
search of a majority's stores.

**Test.** `tests/bugs/again-d/old_line_retried_across_the_upgrade.py`.
