"""K64. One host always enters the wrong collective, and there is no spare. Does the job train on without it?

--control: there is a spare.
"""

from lab import main, until


def scenario(s, control):
    s.build(dp=2, pp=1, tp=3, spares=int(control), job="min_replicas = 2").up()
    s.order("h1", "mismatch", new=True)
    until(lambda: s.status().get("condition") == "held" or (s.plans() and s.whole(0.5)), 150)
    return (
        not s.whole(3),
        f"verdicts: {[(r['verdict']['hosts'], r['verdict']['findings'][0]['rule']) for r in s.records('Ruling')]}; {len(s.plans())} plans; {s.brief()}",
    )


main(scenario)
