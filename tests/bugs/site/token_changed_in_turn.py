"""ledger-h3. Promise (docs/security.md): a token is changed by restarting the coordinators one at a time.

Midway, the command line stopped at the first coordinator's 401, though another knew its token.
--control: the first coordinator is the one that has restarted.
"""

from lab import main, until


def scenario(s, control):
    s.build(dp=2, pp=1, spares=0).up()
    (s.root / "credentials/tokens/operator.token").write_text("the-new-token-of-the-operator\n")
    s.kill(first := "c0" if control else "c2")
    s.start(first)
    s.need(until(lambda: all(map(s.healthy, s.cs)), 60), "it did not come back")
    codes = [s.cli(verb)[0] for verb in ("status", "pause", "resume")]
    return any(codes[1:]), f"status, pause and resume exit with {codes}"


main(scenario)
