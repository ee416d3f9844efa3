apiVersion: v2
name: flotilla
description: A fleet of replicated SQLite databases
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.30.0-0"
