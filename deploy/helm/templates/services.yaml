apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "flotilla.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  {{- with .Values.service.clusterIP }}
  clusterIP: {{ . }}
  {{- end }}
  selector: {{- include "flotilla.labels" . | nindent 4 }}
    app.kubernetes.io/component: host
  ports:
    - {name: clients, port: {{ .Values.service.port }}, targetPort: clients}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "flotilla.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only by talking to the others.
  publishNotReadyAddresses: true
  selector: {{- include "flotilla.labels" . | nindent 4 }}
  ports:
    - {name: metrics, port: 7101, targetPort: metrics}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "flotilla.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
{{- range list "host" "control" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
  labels: {{- include "flotilla.labels" $ | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "flotilla.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ . }}
{{- end }}
