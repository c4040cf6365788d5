image: firstfault.test/firstfault:1
dnsCacheSeconds: 5
job:
  image: firstfault.test/firstfault:1
  command: [python, /shared/trainee.py, /shared]
  spec: {dp: 2, ranks_per_host: 1, elastic: true}
  sharedClaim: shared
  agent: {logs: [/tmp/gpus.log]}
coordinators:
  count: 3
  oneEachNode: false
  nodeSelector: {kubernetes.io/hostname: cpu0}
  resources: {requests: {cpu: 100m, memory: 1Gi}}
controller:
  conditions: {GpuXidError: "True"}
