# One old disk filled every coordinator's lane

**Found by** an independent model tester (quorum2-3).

**How it showed.** A coordinator returned, or was restored, with a storm that its peers had long deleted. Within seconds every store was at 130 to 142% of its limit. Fatal records were refused, and one restart then cost the quorum.

**Cause.** A segment aged only while its own coordinator ran. Its peers took its batches for gaps, and kept each afresh.

**Fix.** Each folder counts its running time, and says it in offers, fetches and fills. With its ages it saves how far each peer's count can have got. After a start it adds the time that a peer has run since, but no more than its wall clock shows too. A fetch bears the asker's count, so an expired page is never given, even before it is deleted.

| Option | Why not |
|---|---|
| Let fatal records pass the headroom | The returning store still cannot catch up, and other hosts' lines are still refused |
| Trust the wall clock | A wrong one, or a weekend in which all are down, deletes every copy |
| Delete what no repaired peer holds | After a restore, that may be the only copy |
| Remember for ever what has expired | Each post is a stream, so there is no bound |

**Test.** `tests/store/test_absence.py`. The script passes in both lanes.

**Cost.** Three messages have a further field, and the file of ages a second record, without which a folder ages as before. No time is added if every peer's folder is new since, if the folder is 0.4.0's, or if the coordinator restarts again after a minute in which it heard no peer.
