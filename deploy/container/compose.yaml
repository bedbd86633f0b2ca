# A cluster of three zones on one machine, to try Spillway and to copy from. See docs/guide/containers.md.
x-node: &node
  image: spillway
  init: true
  restart: on-failure
  depends_on: {set-up: {condition: service_completed_successfully}}

services:
  set-up:
    image: spillway
    build: {context: ../.., dockerfile: deploy/container/Containerfile}
    user: root
    command: spillway-set-up /volumes spillway 172.30.0.9:2379 172.30.0.11:7100 172.30.0.21:7100 172.30.0.31:7100
    volumes:
      - administrator:/volumes/administrator
      - database:/volumes/database
      - storage:/volumes/storage
      - memory:/volumes/memory
      - gateway:/volumes/gateway
      - storage-a:/volumes/storage-a
      - storage-b:/volumes/storage-b
      - storage-c:/volumes/storage-c
      - database-a:/volumes/database-a
      - database-b:/volumes/database-b
      - etcd:/volumes/etcd

  etcd:
    <<: *node
    command: >-
      etcd --data-dir /var/lib/spillway/etcd --auto-compaction-retention 1
      --listen-client-urls http://172.30.0.9:2379 --advertise-client-urls http://172.30.0.9:2379
    volumes: ["etcd:/var/lib/spillway"]
    networks: {default: {ipv4_address: 172.30.0.9}}

  storage-a:
    <<: *node
    command: >-
      spillway storage --config /etc/spillway/spillway.toml --secret-file /etc/spillway/role.key
      --name storage-a --zone a --listen 172.30.0.11:7100 --dir /var/lib/spillway/storage --log-limit 256MiB
    volumes: ["storage:/etc/spillway:ro", "storage-a:/var/lib/spillway"]
    networks: {default: {ipv4_address: 172.30.0.11}}

  memory-a:
    <<: *node
    command: >-
      spillway memory --config /etc/spillway/spillway.toml --secret-file /etc/spillway/role.key
      --name memory-a --zone a --listen 172.30.0.12:7200 --capacity 1GiB
    volumes: ["memory:/etc/spillway:ro"]
    networks: {default: {ipv4_address: 172.30.0.12}}

  database-a:
    <<: *node
    command: >-
      spillway database --config /etc/spillway/spillway.toml --secret-file /etc/spillway/role.key
      --name database-a --zone a --listen 172.30.0.13:7000 --dir /var/lib/spillway/database --local-cache 256MiB --workers 4
      --clients 172.30.0.13:5433 --password-file /etc/spillway/password
    volumes: ["database:/etc/spillway:ro", "database-a:/var/lib/spillway"]
    networks: {default: {ipv4_address: 172.30.0.13}}
    ports: ["127.0.0.1:5433:5433"]

  storage-b:
    <<: *node
    command: >-
      spillway storage --config /etc/spillway/spillway.toml --secret-file /etc/spillway/role.key
      --name storage-b --zone b --listen 172.30.0.21:7100 --dir /var/lib/spillway/storage --log-limit 256MiB
    volumes: ["storage:/etc/spillway:ro", "storage-b:/var/lib/spillway"]
    networks: {default: {ipv4_address: 172.30.0.21}}

  memory-b:
    <<: *node
    command: >-
      spillway memory --config /etc/spillway/spillway.toml --secret-file /etc/spillway/role.key
      --name memory-b --zone b --listen 172.30.0.22:7200 --capacity 1GiB
    volumes: ["memory:/etc/spillway:ro"]
    networks: {default: {ipv4_address: 172.30.0.22}}

  database-b:
    <<: *node
    command: >-
      spillway database --config /etc/spillway/spillway.toml --secret-file /etc/spillway/role.key
      --name database-b --zone b --listen 172.30.0.23:7000 --dir /var/lib/spillway/database --local-cache 256MiB --workers 4
      --clients 172.30.0.23:5433 --password-file /etc/spillway/password
    volumes: ["database:/etc/spillway:ro", "database-b:/var/lib/spillway"]
    networks: {default: {ipv4_address: 172.30.0.23}}
    ports: ["127.0.0.1:5434:5433"]

  storage-c:
    <<: *node
    command: >-
      spillway storage --config /etc/spillway/spillway.toml --secret-file /etc/spillway/role.key
      --name storage-c --zone c --listen 172.30.0.31:7100 --dir /var/lib/spillway/storage --log-limit 256MiB
    volumes: ["storage:/etc/spillway:ro", "storage-c:/var/lib/spillway"]
    networks: {default: {ipv4_address: 172.30.0.31}}

  gateway:
    <<: *node
    command: >-
      spillway gateway --config /etc/spillway/spillway.toml --secret-file /etc/spillway/role.key
      --name gateway --listen 172.30.0.40:7400 --clients 172.30.0.40:5432 --workers 2
    volumes: ["gateway:/etc/spillway:ro"]
    networks: {default: {ipv4_address: 172.30.0.40}}
    ports: ["127.0.0.1:5435:5432"]

  admin:
    image: spillway
    profiles: [tools]
    entrypoint: [sh, -c, 'exec spillway "$$@" --config /etc/spillway/spillway.toml --secret-file /etc/spillway/role.key', sh]
    command: status
    volumes: ["administrator:/etc/spillway:ro"]

networks:
  default:
    ipam:
      config: [{subnet: 172.30.0.0/24, ip_range: 172.30.0.128/25}]

volumes:
  administrator:
  database:
  storage:
  memory:
  gateway:
  storage-a:
  storage-b:
  storage-c:
  database-a:
  database-b:
  etcd:
