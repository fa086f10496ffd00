# Three nodes on Kubernetes. Set the image, the sizes and --stores, and create the secrets `snapdex`
# and `snapdex-tls`: see docs/deploy.md.

# Members find each other here. They must be able to before they are ready.
apiVersion: v1
kind: Service
metadata: { name: snapdex-peers }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: snapdex }
  ports: [{ name: peers, port: 9400 }]
---
apiVersion: v1
kind: Service
metadata: { name: snapdex }
spec:
  selector: { app: snapdex }
  ports: [{ name: https, port: 9200 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: snapdex }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: snapdex } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: snapdex }
spec:
  serviceName: snapdex-peers
  replicas: 3
  # A new cluster waits until all its members are up.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: snapdex } }
  template:
    metadata: { labels: { app: snapdex } }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 35
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: snapdex } }
      containers:
        - name: node
          image: localhost/snapdex
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          args:
            - node
            - --name=$(POD)
            - --cluster=snapdex
            - --nodes=snapdex-0=snapdex-0.snapdex-peers:9400
            - --nodes=snapdex-1=snapdex-1.snapdex-peers:9400
            - --nodes=snapdex-2=snapdex-2.snapdex-peers:9400
            - --stores=db=postgres:9650
            - --listen=0.0.0.0:9400
            - --http=0.0.0.0:9200
            - --dir=/var/lib/snapdex/node
            - --secret-file=/run/snapdex/secret
            - --tls-cert=/run/tls/tls.crt
            - --tls-key=/run/tls/tls.key
          ports:
            - { name: https, containerPort: 9200 }
            - { name: peers, containerPort: 9400 }
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          # A rolling update goes on once health is green. After ten minutes this passes anyway, or
          # no pod that restarts could get traffic while another is down.
          startupProbe:
            exec:
              command:
                - curl
                - --silent
                - --insecure
                - https://localhost:9200/_cluster/health?wait_for_status=green&timeout=10m
            timeoutSeconds: 610
            periodSeconds: 2
            failureThreshold: 150
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: / }
          # The Service must stop sending new connections before the node stops taking them.
          lifecycle:
            preStop: { exec: { command: [sleep, "5"] } }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/snapdex }
            - { name: secret, mountPath: /run/snapdex, readOnly: true }
            - { name: tls, mountPath: /run/tls, readOnly: true }
      volumes:
        - { name: secret, secret: { secretName: snapdex, defaultMode: 0440 } }
        - { name: tls, secret: { secretName: snapdex-tls, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 50Gi } }
