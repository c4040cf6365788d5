# docs/kubernetes.md is the manual. Keys in snake_case are those of docs/configuration.md.

image: "" # required: built from the Dockerfile, at the chart's version
imagePullSecrets: []
clusterDomain: cluster.local
# How long the cluster's name servers may keep an answer. A new pod's agent waits that long.
dnsCacheSeconds: 30
# Lets only the job's pods reach each other, since NCCL's and Gloo's traffic is not authenticated.
networkPolicy: true
# One step of a change of the authority: trust, then issue, then drop.
rotate: ""

job:
  # Raise it to run again, or to change anything below but `spec.dp` and `spares`.
  run: 1
  image: "" # required: yours, with firstfault installed
  command: [] # required: what each rank runs
  # The [job] table, without its name and hosts.
  spec: {dp: 2, ranks_per_host: 8, elastic: false} # with `standby: 1`, a drain loses no batch
  timing: {}
  policy: {}
  agent: {}
  # Pods beyond the job's own. By default as many as one replica has, or 0 for an unchanged script.
  spares: null
  # A pod asks for one of these for each of its ranks. "" asks for none.
  gpuResource: nvidia.com/gpu
  resources: {}
  # A claim that every node can write, for checkpoints and code. It is mounted at /shared.
  sharedClaim: ""
  # How long a deleted pod may train on while its work is moved.
  graceSeconds: 600
  # The agent is root and the ranks are not, so a script cannot read its host's key. That meets the
  # `baseline` Pod Security Standard. Turn it off for `restricted`, or for ranks that must be root.
  protectKeys: true
  # Lets an Xid convict its node at once, with no diagnosis. It is off since it adds a privileged
  # container. Turn it on wherever that is allowed (journal/kubernetes.md).
  kernelLog: false
  # For fabrics that pods cannot use otherwise. No NetworkPolicy then applies.
  hostNetwork: false
  env: []
  volumes: []
  volumeMounts: []
  labels: {} # of the Job
  podAnnotations: {}
  nodeSelector: {}
  nodeAffinity: {}
  tolerations: [{key: nvidia.com/gpu, operator: Exists}]
  priorityClassName: ""
  runtimeClassName: ""
  serviceAccountName: ""
  # Its user and groups are the ranks'.
  podSecurityContext:
    runAsNonRoot: true
    runAsUser: 1000
    runAsGroup: 1000
    fsGroup: 1000
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  securityContext:
    allowPrivilegeEscalation: false
    capabilities: {drop: [ALL]}

coordinators:
  count: 5 # it cannot be changed later
  oneEachNode: true
  storage: 160Gi
  storageClassName: ""
  retention: {}
  hooks: {}
  resources: {requests: {cpu: "4", memory: 2Gi}}
  nodeSelector: {}
  tolerations: []

controller:
  # A node's condition -> the status that moves work off it, as in {GpuXidError: "True"}.
  conditions: {}
  resources: {requests: {cpu: 500m, memory: 512Mi}}
