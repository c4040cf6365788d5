# Kubernetes: identity, certificates, addresses and a pod's end

**The problem.** The old manifests ran agents as a privileged DaemonSet that held every GPU of its pool. `kubectl drain` printed "drained" while ranks trained on, a swap put ranks on a cordoned node, a crashing agent showed as ready, and each node needed a certificate on its disk beforehand. Users expect a Job. But a Job's pods land anywhere, come back elsewhere, and change their address, while every rule here assumes that a host is a machine.

The options below were weighed by reasoning unless a figure is given. Only the chosen ones were built.

## Who a host is

| Option | For | Against |
|---|---|---|
| The pod's index | Names, DNS and certificates are known at install | A quarantine follows the index to a sound node, and the broken node gets another index with a clean record. That is a wrong answer |
| The pod | Never confuses two machines | Strikes and probation end with the pod, so a flaky node is never caught |
| **The node** | Verdicts, cordons and tickets use one name | Nothing is known before scheduling, so something must start the job, and hand out names and certificates |

That something is the controller. It is a client of the public API, so no coordinator knows of Kubernetes.

## Addresses

| Option | Against |
|---|---|
| `hostNetwork`, and the node's name | It was the first thought. It breaks the `baseline` standard, leaves Gloo's open ports outside any network policy, and many clusters cannot resolve nodes' names. A dead pod's kernel would also still answer, which is the slowest case to name |
| Addresses only through heartbeats | A host asks only for addresses that it lacks, so it would keep a stale one |
| A Service for each node | Thousands of objects |
| **One headless Service, whose EndpointSlices map each node to its pod** | Caches keep the last pod's address. So a new pod's agent starts only after its name stands for it and the cache's time has passed, which costs 30 s that no survivor waits for |

## Certificates

| Option | Against |
|---|---|
| Issued beforehand, in one Secret | Every rank could speak for every host, and 1 MiB holds about a thousand |
| cert-manager's CSI driver | Another thing to install, which has to learn our names |
| Helm's own functions | They cannot write a URI name, and keys would lie in the release's history |
| **The controller signs, for a pod's bound token** | The authority's key is online |

## A pod's shape

The plain shape is one container with `restartPolicy: OnFailure`. But a Job counts each deleted pod as a failure, and doubles its delay for new pods up to ten minutes until one succeeds, which in training is never. `backoffLimitPerIndex` keeps that count for each index, and needs `restartPolicy: Never`. Under `Never`, cgroup v2's group kill would end the pod with nobody left to report it, so a script that always runs out of memory would get no verdict and no limit on its tries.

So the agent runs in a sidecar, which restarts whatever the pod's policy, and a small main container decides when the pod ends. That gave two things that were not looked for. Ranks cannot read the pod's token. And Kubernetes signals a sidecar last, so a deleted pod trains on until the controller says that its work has moved. With `podReplacementPolicy: TerminatingOrFailed`, its replacement starts meanwhile.

A `podFailurePolicy` would fail the Job more plainly, but it forbids that early replacement. The controller sets `backoffLimit` to 0 in its place.

## Following nodes

Hooks fire once, and a cordon is a state. So the policy is a pure function of what both sides say now, and a failed change is asked for again.

- `release` clears everything against a host, so undoing our eviction with it could free a host that was quarantined a moment earlier. Releasing only hosts with no other reason, as the Slurm script does, leaves a host with one old strike out for ever. A release can now lift one eviction alone.
- The scheduler ignores conditions. Deleting the pod under one would bring its replacement back to that node, so a condition gets our cordon.
- A role cannot name a field, and `patch nodes` would allow any label or taint. An admission policy narrows it.

A new image needs a new Job, since a Job's template is fixed. Changing idle pods' images in place would do it, and needs the right to change any pod's image. It was left out.

## Wrong guesses

- That the test on a bare API server could use loopback. An EndpointSlice refuses those addresses, so it has a network of its own.
- That pip takes an empty list of extras. It does not, which running the Dockerfile's line by hand showed.
- That several kubelets need several copies of an image with PyTorch. containerd's base spec can lend every container the machine's Python, so the image has 2 MB.
- That the kubelet's word of an OOM kill would reach the verdict. The peers' lost connections name the node after 4 s, and a container took 7 s to come back on busy cores. The cause is then only an event.
- That a pod which is deleted by force just vanishes. It shows for a moment as leaving, with no grace, and the controller then began a planned move for it.

## Measured

On three busy cores, with seven kubelets, three coordinators, 0.5 s steps and a DNS wait of 5 s. A job of two seats and a standby trained 37 s after `helm install`. A cordon, a drain and a deleted pod each left no step short. A deleted pod's replica had its plan 1 s after its eviction, and trained again 6 s later. The pod that replaced it was a spare after about 30 s.

## The rules in 0.4.0

The [manual](../docs/kubernetes.md) gives what a user needs. These are the details that it leaves out.

### What the controller does

| When | Then |
|---|---|
| A node is cordoned, or gets a taint that the job does not tolerate | Its replica moves to spares, and with a standby no step loses a batch. Its pod is then deleted, so the Job brings a new spare elsewhere. While spares are too few, the replica trains on where it is |
| A node of the job has one of `controller.conditions` | The same, and the node is cordoned for as long as the condition lasts |
| A pod is deleted or drained | It trains on until its replica has moved, to spares or to the pod that replaces it. After half of `job.graceSeconds` without enough of those, its replica is restarted or parked. Nobody is blamed |
| A pod is deleted by force, or fails | Its replica is restarted at once, and `history` says why. If a verdict came first, it calls the node an origin, and not broken |
| Most pods are deleted together | An elastic job saves and stops, and starts again once it has pods |
| A host is quarantined | Its node is cordoned, with the reason in the annotation `firstfault/cordoned-for`, and its pod is deleted |
| That host is released | The node is uncordoned, if the cordon is this release's |

- A quarantined node that you uncordon is cordoned again. To keep a node cordoned after its release, remove its annotation `firstfault/cordoned-by`.
- Taints under `node.kubernetes.io/` are ignored, except `out-of-service`, since one missed heartbeat of a kubelet sets some. List the conditions that should count, such as `Ready: "False"` or those of node-problem-detector.
- An unchanged script is not moved for a cordon. If it allows no restart, a deleted pod's ranks get SIGTERM, and the job is held.

### Security

- Every pod meets the `restricted` Pod Security Standard, unless you turn on `job.kernelLog` or `job.hostNetwork`. Ranks run as user 1000, as their agent does, so they can read their own host's certificate. RDMA may need `IPC_LOCK` in `job.securityContext`.
- Network policies let only the job's own pods reach its ranks, if your network plugin enforces them.
- The controller keeps the authority's key in the Secret `train-authority`. A pod shows it a token that names that pod, and gets only its own node's certificate. Ranks cannot read the token, and the API server does not accept it.
- Whoever may create pods, read Secrets or `exec` in the namespace can act as an operator, so give a job a namespace of its own. Coordinators can read each other's keys.

| The controller may | With |
|---|---|
| List and watch | Nodes, and its namespace's pods and Jobs |
| Change | A node's cordon and two annotations, its own Job, its three Secrets and its EndpointSlices |
| Delete | Its own job's pods |
| Check | Tokens |

An admission policy enforces what a role cannot say. No other pod has any right.
