{{- $job := include "firstfault.labels" (list . "job") }}
apiVersion: v1
kind: Service # NODE.{{ .Release.Name }}-hosts stands for the job's pod on that node
metadata: {name: {{ .Release.Name }}-hosts}
spec: {clusterIP: None, ports: [{name: probes, port: 7500}]}
{{- range until (include "firstfault.slices" . | int) }}
---
apiVersion: discovery.k8s.io/v1
kind: EndpointSlice # the controller fills it
metadata:
  name: {{ $.Release.Name }}-hosts-{{ . }}
  labels:
    kubernetes.io/service-name: {{ $.Release.Name }}-hosts
    endpointslice.kubernetes.io/managed-by: firstfault
addressType: IPv4
ports: [{name: probes, port: 7500, protocol: TCP}]
{{- end }}
{{- if and .Values.networkPolicy (not .Values.job.hostNetwork) }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: {{ .Release.Name }}-job}
spec:
  podSelector: {matchLabels: {{ $job }}}
  ingress: [{from: [{podSelector: {matchLabels: {{ $job }}}}]}]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: {{ .Release.Name }}-controller}
spec:
  podSelector: {matchLabels: {{ include "firstfault.labels" (list . "controller") }}}
  ingress: [{from: [{podSelector: {matchLabels: {{ $job }}}}]}]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: {{ .Release.Name }}-coordinators}
spec:
  podSelector: {matchLabels: {{ include "firstfault.labels" (list . "coordinator") }}}
  ingress:
    - from: [{podSelector: {matchLabels: {app.kubernetes.io/instance: {{ quote .Release.Name }}}}}]
    - ports: [{port: 7401}] # the API and metrics, which need a token
{{- end }}
