%YAML 1.1
---
outputs:
  - eve-log:
      enabled: yes
      filetype: regular
      filename: eve.json
      community-id: true
      types:
        - http: {extended: yes}
        - tls: {extended: yes}
        - files: {force-hash: [md5, sha1, sha256]}
        - smtp: {extended: yes}
        - ftp
        - rdp
        - smb
        - krb5
        - dhcp: {extended: yes}
stream: {checksum-validation: no, midstream: true, reassembly: {depth: 0}}
app-layer:
  protocols:
    tls: {enabled: yes, ja3-fingerprints: yes}
    rdp: {enabled: yes}
    krb5: {enabled: yes}
    dhcp: {enabled: yes}
    ftp: {enabled: yes}
    smb: {enabled: yes, detection-ports: {dp: "139, 445"}}
    smtp: {enabled: yes, mime: {decode-mime: yes, decode-base64: yes, decode-quoted-printable: yes, header-value-depth: 2000, extract-urls: no}}
    http: {enabled: yes, libhtp: {default-config: {personality: IDS, request-body-limit: 0, response-body-limit: 0}}}
