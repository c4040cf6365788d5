from math import inf
from random import Random

from firstfault.observe.stamps import Numbering, Stamps


def test_stamps_that_share_their_rows_each_agree_with_a_plain_table():
    draw, numbering = Random(1), Numbering()
    pairs = [(Stamps(numbering), {}) for _ in range(2)]
    for now_s in map(float, range(3000)):
        (stamps, plain), hosts = draw.choice(pairs), [f"h{draw.randrange(40)}" for _ in range(3)]
        if (choice := draw.random()) < 0.4:
            stamps[hosts[0]] = plain[hosts[0]] = now_s - draw.random() * 50
        elif choice < 0.6:
            assert stamps.pop(hosts[0], None) == plain.pop(hosts[0], None)
        elif choice < 0.95:
            late = [at for at, host in enumerate(hosts) if plain.get(host, -inf) < now_s - 30]
            assert stamps.not_since(numbering.rows(hosts), now_s - 30) == late
            stamps.renew(numbering.rows(known := [h for h in hosts if h in plain]), now_s)
            plain.update(dict.fromkeys(known, now_s))
        else:
            stamps.shift(7.0, now_s)
            plain.update({host: min(now_s, at_s + 7.0) for host, at_s in plain.items()})
        assert (dict(stamps), len(stamps)) == (plain, len(plain))
        assert stamps.first_s == min(plain.values(), default=inf)
        overdue = sorted(at_s for at_s in plain.values() if at_s < now_s - 20)
        assert list(stamps.before(now_s - 20).values()) == overdue
