{{- define "flotilla.labels" -}}
app.kubernetes.io/name: flotilla
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "flotilla.url" -}}
{{ .Values.publicUrl | default (printf "https://%s.%s.svc.%s:%v" .Release.Name .Release.Namespace .Values.clusterDomain .Values.service.port) }}
{{- end }}

{{/* The topology file, from which the other templates take the nodes. */}}
{{- define "flotilla.topology" -}}
{{- $nodes := list }}
{{- range $name, $site := .Values.sites }}
  {{- range $index := until (int (get ($site | default dict) "hosts")) }}
    {{- $roles := ternary (list "edge" "routing" "host") (list "edge" "host") (lt $index 2) }}
    {{- $nodes = append $nodes (dict "name" (printf "%s-%d" $name $index) "site" $name "region" $site.region "roles" $roles "http_port" 8443 "public_url" (include "flotilla.url" $)) }}
  {{- end }}
{{- end }}
{{- range $index := until (int .Values.control.count) }}
  {{- $nodes = append $nodes (dict "name" (printf "control-%d" $index) "site" "central" "region" "central" "roles" (list "control")) }}
{{- end }}
{{- range $nodes }}
  {{- $set := printf "%s-%s" $.Release.Name .name }}
  {{- if gt (len $set) 52 }}{{ fail (printf "%s is over 52 characters; shorten the release's or the site's name" $set) }}{{ end }}
  {{- $host := printf "%s-0.%s-nodes.%s.svc.%s" $set $.Release.Name $.Release.Namespace $.Values.clusterDomain }}
  {{- $_ := merge . (dict "host" $host "bind" "0.0.0.0" "port" 7100 "metrics_port" 7101) }}
{{- end }}
{{- $topology := merge (dict "nodes" $nodes) (deepCopy .Values.fleet) }}
{{- if not $topology.catalog_url }}
  {{- if gt (int .Values.control.count) 1 }}{{ fail "several control nodes need PostgreSQL; set fleet.catalog_url" }}{{ end }}
  {{- if .Values.restoreFrom }}{{ fail "a restore needs an empty PostgreSQL; set fleet.catalog_url" }}{{ end }}
  {{- $_ := set $topology "catalog_url" "jdbc:sqlite:/var/lib/flotilla/catalog.db" }}
{{- end }}
{{- if .Values.httpsSecret }}
  {{- $_ := set $topology "https" (dict "certificate" "/etc/flotilla-https/tls.crt" "key" "/etc/flotilla-https/tls.key") }}
{{- end }}
{{- toJson $topology }}
{{- end }}

{{/* What every pod has. It meets the Pod Security Standard "restricted". */}}
{{- define "flotilla.pod" -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "flotilla.container" -}}
image: {{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The command line trusts the fleet's authority, unless the edges have a certificate of another. */}}
{{- define "flotilla.operatorEnv" -}}
- {name: FLOTILLA_DIR, value: /tmp/fleet}
{{- if not .Values.httpsSecret }}
- {name: SSL_CERT_FILE, value: /tmp/fleet/ca.crt}
{{- else if .Values.httpsAuthority }}
- {name: SSL_CERT_FILE, value: /etc/flotilla-https/ca.crt}
{{- end }}
{{- end }}

{{- define "flotilla.operatorMounts" -}}
- {name: tmp, mountPath: /tmp}
{{- if and .Values.httpsSecret .Values.httpsAuthority }}
- {name: https, mountPath: /etc/flotilla-https, readOnly: true}
{{- end }}
{{- end }}

{{- define "flotilla.operatorVolumes" -}}
- {name: tmp, emptyDir: {}}
{{- if and .Values.httpsSecret .Values.httpsAuthority }}
- name: https
  secret: {secretName: {{ .Values.httpsSecret }}, items: [{key: {{ .Values.httpsAuthority }}, path: ca.crt}]}
{{- end }}
{{- end }}
