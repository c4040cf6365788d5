#!/bin/sh
# hooks.drain = ["/etc/firstfault/drain.sh"]. It gets HOST and ID; draining twice is harmless.
exec scontrol update "nodename=$1" state=drain "reason=firstfault $2"
