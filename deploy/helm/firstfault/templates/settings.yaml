{{- if not .Values.job.command }}{{ fail "job.command is required: it is what each rank runs" }}{{ end }}
{{- if gt (len .Release.Name) 40 }}{{ fail "the release's name may have 40 characters at most" }}{{ end }}
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .Release.Name }}-settings}
data:
  firstfault.toml: |
    {{- include "firstfault.cluster" . | nindent 4 }}
  kubernetes.json: |
    {
      "namespace": {{ toJson .Release.Namespace }},
      "release": {{ toJson .Release.Name }},
      "job_name": "{{ include "firstfault.jobName" . }}",
      "job": {{ merge (pick .Values.job "timing" "policy") .Values.job.spec | toJson }},
      "command": {{ toJson .Values.job.command }},
      "listed": {{ include "firstfault.hostsOf" (list . .Values.job.spec.dp) }},
      "places": {{ include "firstfault.places" . }},
      "controller": "{{ .Release.Name }}-controller.{{ include "firstfault.domain" . }}",
      "controller_port": 7410,
      "readiness_port": 7411,
      "slices": {{ include "firstfault.slices" . }},
      "conditions": {{ toJson .Values.controller.conditions }},
      "dns_cache_s": {{ toJson .Values.dnsCacheSeconds }},
      "rotate": {{ toJson .Values.rotate }},
      "ranks_user": {{ include "firstfault.ranksUser" . }}
    }
---
apiVersion: v1
kind: Secret # a webhook's address is one
metadata: {name: {{ .Release.Name }}-coordinator-settings}
stringData:
  firstfault.toml: |
    {{- include "firstfault.cluster" . | nindent 4 }}

    [retention]
    {{- include "firstfault.keys" .Values.coordinators.retention | indent 4 }}

    [hooks]
    {{- include "firstfault.keys" .Values.coordinators.hooks | indent 4 }}
{{- range list "authority" "coordinators" "trust" }}
---
apiVersion: v1
kind: Secret # the controller fills it, so no key passes through Helm
metadata: {name: {{ $.Release.Name }}-{{ . }}}
{{- end }}
