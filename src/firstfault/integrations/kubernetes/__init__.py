"""What the Helm chart runs. docs/kubernetes.md is the manual.

A host is a node, and not a pod, so that what stands against it stays with the machine. The job's
pods are the pool. Coordinators and agents know nothing of Kubernetes: one *controller* is a client
of both sides, and keeps nothing that it could not read again. In reading order:

    settings     what the chart tells these programs
    objects      the fields of Kubernetes' objects that matter here
    policy       what should change on either side; it is pure
    api          reads and changes those objects
    credentials  the authority, kept in Secrets
    enrolment    answers pods: who they are, and whether they may end
    controller   the loop around these
    membership   a pod's container that asks, and that keeps the pod alive while it has work
    apart        keeps the ranks from their host's key
    train        its container that runs the agent and the ranks
    kernel_log   its optional container that may read /dev/kmsg
"""
