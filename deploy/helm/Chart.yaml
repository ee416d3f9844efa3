apiVersion: v2
name: flotilla
description: A fleet of replicated SQLite databases
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.30.0-0"
