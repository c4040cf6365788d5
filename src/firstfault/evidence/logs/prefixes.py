"""What launchers, container runtimes and log daemons put in front of a message."""

import re

# ECMA-48: a control sequence, a command such as a link, or any other escape, as in `tput sgr0`.
_COLOUR = re.compile(
    r"\x1b(?:\[[0-?]{0,64}[ -/]{0,4}[@-~]|\][^\x07\x1b]{0,2048}(?:\x07|\x1b\\)"
    r"|[ -/]{0,4}[0-~])\x0f?"
)

# Possessive, so that no line makes it backtrack over the prefixes that it has taken.
_PREFIXES = re.compile(
    r"""
    (?:.*(?:\[rank\d+\]:|it/s\]|s/it\]|\r(?=.)))?+  # the last of these ends any progress bar
    (?:
        [^!-~]+                                     # spaces, a byte-order mark, stray bytes
      | \[(?!\s*(?:WARN|INFO|DEBUG|W\d*\ ))[^\]]{0,120}\]:?     # [default3]:  [pod/x]  [date]
      | <std(?:out|err)>:                           # mpirun --tag-output
      | \d{4}-\d\d-\d\d[T\ ][\d:.,]+(?:Z|[+-]\d\d:?\d\d)?
        (?:\ std(?:out|err)\ [FP]\b|\ [\w.-]+\ [\w.-]+\[\d+\]:)?  # CRI, docker, rsyslog
      | [A-Z][a-z]{2}\ +\d+\ [\d:.]+\ \S+\ [^\s:]+: # syslog, journalctl
      | \d+,\d+,\d+,[^;]{1,40};                     # /dev/kmsg
      | \([^()]{0,120}\bpid=[^()]{0,80}\)           # Ray
      | [a-z_.-]*\d[a-z\d_.-]*(?::|\ +\||\ \d+:)(?=\ )  # srun -l, pdsh, docker compose, PALS
      | [a-z][a-z\d-]*-(?:worker|master|node|launcher)(?:-[a-z\d]+)+\ [a-z][a-z\d-]*(?=\ )  # stern
      | [a-z_.-]*\d[a-z\d_.-]*(?=\t)                # parallel --tag
      | [a-z_]{1,40}/\d+(?=\ )                      # TorchX
      | [\w./-]{1,200}+(?:(?<=\.log|\.txt|\.out|\.err)|(?<=dmesg)|(?<=stderr)):(?:\d+:)?  # grep
      | \{"log":"                                   # docker's json-file driver
    )*+
    """,
    re.VERBOSE | re.ASCII,
)


def strip_colour(line: str) -> str:
    return _COLOUR.sub("", line)


def message_start(line: str) -> int:
    found = _PREFIXES.match(line)
    return found.end() if found else 0
