%YAML 1.1
---
# Suricata 7 with the events of `eagerpipe analyze`, for compare-with-suricata.
unix-command: {enabled: no}
stats: {enabled: no}
detect: {profile: low}
flow: {memcap: 2gb}
stream: {memcap: 1gb, checksum-validation: no, midstream: true, reassembly: {depth: 1mb, memcap: 1gb}}
pcap-file: {checksum-checks: no}
app-layer:
  protocols:
    tls: {enabled: yes, ja3-fingerprints: yes, ja4-fingerprints: yes, encryption-handling: bypass}
    quic: {enabled: yes}
    http: {enabled: yes}
    ssh: {enabled: yes}
    dns:
      tcp: {enabled: yes, detection-ports: {dp: 53}}
      udp: {enabled: yes, detection-ports: {dp: 53}}
outputs:
  - eve-log:
      enabled: yes
      filename: eve.json
      community-id: true
      types: [flow, dns, quic, tls, http, ssh]
