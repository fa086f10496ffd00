# PostgreSQL and three nodes on one machine, for development. See docs/deploy.md.
name: snapdex

x-node: &node
  build: { context: ../.., dockerfile: packaging/container/Containerfile }
  entrypoint:
    - snapdex
    - node
    - --cluster=snapdex
    - --nodes=node-1=node-1:9400,node-2=node-2:9400,node-3=node-3:9400
    - --stores=db=postgres:9650
    - --listen=0.0.0.0:9400
    - --http=0.0.0.0:9200
    - --dir=/var/lib/snapdex/node
  environment: { SNAPDEX_SECRET_FILE: /run/snapdex/secret }
  group_add: ["999"] # `postgres`, which may read the secret
  mem_limit: 2g
  stop_grace_period: 30s
  restart: unless-stopped
  depends_on:
    secret: { condition: service_completed_successfully }

services:
  secret:
    image: docker.io/library/debian:bookworm-slim
    user: "0:999"
    command:
      - sh
      - -c
      - umask 027; test -s /run/snapdex/secret || head -c 32 /dev/urandom | base64 >/run/snapdex/secret
    volumes: ["secret:/run/snapdex"]

  postgres:
    build: { context: ../.., dockerfile: packaging/container/Containerfile, target: with-extension }
    command:
      - --shared_preload_libraries=snapdex
      - --snapdex.secret_file=/run/snapdex/secret
      - --snapdex.nodes=node-1=node-1:9400,node-2=node-2:9400,node-3=node-3:9400
      - --snapdex.store=db=postgres:9650
      - --snapdex.listen=0.0.0.0:9650
    environment:
      POSTGRES_PASSWORD: ${POSTGRES_PASSWORD:?choose a password for the role postgres}
    ports: ["127.0.0.1:5432:5432"]
    volumes: ["secret:/run/snapdex:ro", "postgres:/var/lib/postgresql/data"]
    restart: unless-stopped
    depends_on:
      secret: { condition: service_completed_successfully }

  node-1:
    <<: *node
    command: [--name=node-1]
    ports: ["127.0.0.1:9200:9200"]
    volumes: ["secret:/run/snapdex:ro", "node-1:/var/lib/snapdex"]
  node-2:
    <<: *node
    command: [--name=node-2]
    ports: ["127.0.0.1:9201:9200"]
    volumes: ["secret:/run/snapdex:ro", "node-2:/var/lib/snapdex"]
  node-3:
    <<: *node
    command: [--name=node-3]
    ports: ["127.0.0.1:9202:9200"]
    volumes: ["secret:/run/snapdex:ro", "node-3:/var/lib/snapdex"]

volumes: { secret: {}, postgres: {}, node-1: {}, node-2: {}, node-3: {} }
