{{/* Takes (list $ COMPONENT). */}}
{{- define "firstfault.labels" -}}
{{ dict "app.kubernetes.io/name" "firstfault" "app.kubernetes.io/instance" (first .).Release.Name "app.kubernetes.io/component" (last .) | toJson }}
{{- end }}

{{- define "firstfault.domain" -}}
{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "firstfault.jobName" -}}
{{ .Release.Name }}-{{ int .Values.job.run }}
{{- end }}

{{- define "firstfault.fixedInARun" -}}
{{- $job := .Values.job }}
{{- list (omit $job "spec" "spares" "labels") (omit $job.spec "dp") .Values.imagePullSecrets (and $job.kernelLog .Values.image) | toJson | sha256sum }}
{{- end }}

{{/* How many hosts that many replicas fill. Takes (list $ REPLICAS). */}}
{{- define "firstfault.hostsOf" -}}
{{- $spec := (first .).Values.job.spec }}
{{- $ranks := mul (last .) ($spec.tp | default 1) ($spec.cp | default 1) ($spec.pp | default 1) }}
{{- div (add $ranks $spec.ranks_per_host -1) $spec.ranks_per_host }}
{{- end }}

{{/* The hosts that run ranks, a standby's too. */}}
{{- define "firstfault.places" -}}
{{ include "firstfault.hostsOf" (list . (add .Values.job.spec.dp .Values.job.spec.standby)) }}
{{- end }}

{{- define "firstfault.pods" -}}
{{- $job := .Values.job }}
{{- $spares := $job.spares }}
{{- if kindIs "invalid" $spares }}
{{- $spares = include "firstfault.hostsOf" (list . (ternary (max 1 $job.spec.ep $job.spec.shard) 0 $job.spec.elastic)) }}
{{- end }}
{{- add (include "firstfault.places" .) $spares }}
{{- end }}

{{/* An EndpointSlice holds 1,000 addresses, and hosts are spread over them by a hash. */}}
{{- define "firstfault.slices" -}}
{{ div (include "firstfault.pods" .) 400 | add1 }}
{{- end }}

{{/* toToml would write 8 as 8.0. JSON's numbers, strings and arrays are TOML too. */}}
{{- define "firstfault.keys" -}}
{{- range $key, $value := . }}
{{ $key }} = {{ toJson $value }}
{{- end }}
{{- end }}

{{- define "firstfault.cluster" -}}
credentials = "/run/firstfault/credentials"
{{- range until (int .Values.coordinators.count) }}

[[coordinator]]
name = "c{{ . }}"
host = "{{ $.Release.Name }}-coordinator-{{ . }}.{{ $.Release.Name }}-coordinators.{{ include "firstfault.domain" $ }}"
data = "/var/lib/firstfault/c{{ . }}"
{{- end }}

[network]
host_address = "{label}.{{ .Release.Name }}-hosts.{{ include "firstfault.domain" . }}"

[agent]
{{- $own := dict "command" .Values.job.command "data" "/var/lib/firstfault" }}
{{- $_ := set $own "kernel_log" (ternary "/var/log/firstfault/kernel.log" "/dev/null" .Values.job.kernelLog) }}
{{- include "firstfault.keys" (merge $own .Values.job.agent) }}
{{- end }}

{{- define "firstfault.podSecurity" -}}
{runAsNonRoot: true, runAsUser: 1000, runAsGroup: 1000, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
{{- end }}

{{- define "firstfault.security" -}}
{allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{/* The ranks' user and group, or null if they run as their agent does. */}}
{{- define "firstfault.ranksUser" -}}
{{- $job := .Values.job }}
{{- if $job.protectKeys }}
{{- $ids := list }}
{{- range $key := list "runAsUser" "runAsGroup" }}
{{- $id := get (ternary $job.securityContext $job.podSecurityContext (hasKey $job.securityContext $key)) $key | int }}
{{- if not $id }}
{{- fail (printf "job.protectKeys needs a %s other than 0 for the ranks; give one in job.podSecurityContext, or set job.protectKeys=false" $key) }}
{{- end }}
{{- $ids = append $ids $id }}
{{- end }}
{{- toJson $ids }}
{{- else }}null{{ end }}
{{- end }}

{{/* A security context for a container that has the host's key. Takes (list $ CONTEXT CAPABILITIES). */}}
{{- define "firstfault.withKeys" -}}
{{- $context := deepCopy (index . 1) }}
{{- if (first .).Values.job.protectKeys }}
{{- $_ := set (set (set $context "runAsUser" 0) "runAsGroup" 0) "runAsNonRoot" false }}
{{- with last . }}
{{- $given := $context.capabilities | default dict }}
{{- $_ := set $context "capabilities" (set $given "add" (concat . ($given.add | default list) | uniq)) }}
{{- end }}
{{- end }}
{{- toJson $context }}
{{- end }}

{{- define "firstfault.env" -}}
- {name: FIRSTFAULT_CONFIG, value: /etc/firstfault/firstfault.toml}
- {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
- {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
{{- end }}
