{{/*
Helm applies objects one by one. By the time that Kubernetes refused a changed Job, the settings
would have changed, and each later pod would run the refused command. So the chart refuses first.
*/}}
{{- with lookup "batch/v1" "Job" .Release.Namespace (include "firstfault.jobName" .) }}
{{- if ne (get .spec.template.metadata.annotations "firstfault/settings") (include "firstfault.fixedInARun" $) }}
{{- fail (printf "these values change the job's pods, which needs a new Job; set job.run to %d" (add1 $.Values.job.run)) }}
{{- end }}
{{- end }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-coordinator" .Release.Name) }}
{{- if ne (int .spec.replicas) (int $.Values.coordinators.count) }}
{{- fail (printf "coordinators.count is fixed at install, and this release has %d" (int .spec.replicas)) }}
{{- end }}
{{- $claim := (first .spec.volumeClaimTemplates).metadata.annotations }}
{{- if ne (get $claim "firstfault/storage") (print $.Values.coordinators.storage " " $.Values.coordinators.storageClassName) }}
{{- fail "the coordinators' storage is fixed at install; to grow it, edit their claims" }}
{{- end }}
{{- end }}
{{/* Kubernetes would take the Job, and then refuse each of its pods. */}}
{{- if .Values.job.protectKeys }}
{{- $namespace := lookup "v1" "Namespace" "" .Release.Namespace }}
{{- if eq (dig "metadata" "labels" "pod-security.kubernetes.io/enforce" "" $namespace) "restricted" }}
{{- fail "job.protectKeys runs the agent as root, which this namespace's `restricted` standard forbids; enforce `baseline` there, or set job.protectKeys=false, which lets a script read its host's key" }}
{{- end }}
{{- end }}
