{{- /* Two jobs do an operator's work, before and after Helm changes the StatefulSets. */}}
{{- $name := printf "%s-operator" .Release.Name }}
{{- $before := "pre-install,pre-upgrade,pre-rollback" }}
{{- $after := "post-install,post-upgrade,post-rollback" }}
{{- $first := dict "helm.sh/hook" (printf "%s,%s" $before $after) "helm.sh/hook-weight" "-1" "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $name }}, annotations: {{ merge dict $first .Values.serviceAccountAnnotations | toJson }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ $name }}, annotations: {{ toJson $first }}}
rules:
  - {apiGroups: [""], resources: [secrets], verbs: [get, create, update, delete]}
  - {apiGroups: [""], resources: [pods], verbs: [list, patch, delete]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [delete]}
  - {apiGroups: [apps], resources: [statefulsets], verbs: [list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ $name }}, annotations: {{ toJson $first }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects: [{kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }}}]
{{- range $step, $events := dict "prepare" $before "finish" $after }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-{{ $step }}
  labels: {{- include "flotilla.labels" $ | nindent 4 }}
  annotations:
    helm.sh/hook: {{ $events }}
    helm.sh/hook-delete-policy: before-hook-creation
    helm.sh/hook-output-log-policy: hook-failed
spec:
  backoffLimit: 0
  template:
    metadata:
      annotations:
        topology: {{ include "flotilla.topology" $ | quote }}
    spec:
      {{- include "flotilla.pod" $ | nindent 6 }}
      serviceAccountName: {{ $name }}
      restartPolicy: Never
      nodeSelector: {{ toJson $.Values.nodeSelector }}
      containers:
        - name: {{ $step }}
          {{- include "flotilla.container" $ | nindent 10 }}
          args: [fleet, chart, {{ $step }}, --release={{ $.Release.Name }}{{ if eq $step "prepare" }}, /etc/flotilla/topology.json{{ with $.Values.restoreFrom }}, --restore-from={{ . }}{{ if $.Values.acceptOlder }}, --accept-older{{ end }}{{ end }}{{ end }}]
          env: {{- include "flotilla.operatorEnv" $ | nindent 12 }}
          {{- with $.Values.envFromSecret }}
          envFrom: [{secretRef: {name: {{ . }}}}]
          {{- end }}
          volumeMounts:
            - {name: topology, mountPath: /etc/flotilla}
            {{- include "flotilla.operatorMounts" $ | nindent 12 }}
      volumes:
        - name: topology
          downwardAPI:
            items: [{path: topology.json, fieldRef: {fieldPath: "metadata.annotations['topology']"}}]
        {{- include "flotilla.operatorVolumes" $ | nindent 8 }}
{{- end }}
