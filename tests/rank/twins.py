"""Two replicas of one rank each, whose shells do at once whatever their drivers ask."""

from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.driver import effects
from firstfault.rank.driver.core import Driver
from firstfault.rank.fence import Sender


class Twins:
    """They have loaded step 6, and applied step 7."""

    def __init__(self):
        topology = Topology(Job(hosts=("h0", "h1"), ranks_per_host=1, dp=2))
        self.drivers = [Driver(topology, Sender(n, 0, n), View(), f"h{n}", 100) for n in (0, 1)]
        self.deaf = set()  # ranks whose messages are lost on the way to them
        self.asked = [[], []]  # each one's effects
        for call in (lambda driver: driver.start(6), Driver.offer, Driver.applied):
            self.both(call)

    def both(self, call):
        for rank, driver in enumerate(self.drivers):
            self.carry_out(rank, call(driver))

    def carry_out(self, rank, made):
        driver = self.drivers[rank]
        self.asked[rank] += made
        for each in made:
            if isinstance(each, effects.Post):
                for to in {to for _, to in each.to} - self.deaf:
                    self.carry_out(to, self.drivers[to].receive(each.message))
            elif isinstance(each, effects.Form):
                self.carry_out(rank, driver.introduce(each.group, b""))
            elif isinstance(each, effects.Connect):
                self.carry_out(rank, driver.formed(each.group))
            elif isinstance(each, effects.Reduce):
                self.carry_out(rank, driver.reduced(each.group))
