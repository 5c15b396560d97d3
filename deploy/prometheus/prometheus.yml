# Put the `monitor` directory that `pagestage cluster init` wrote, and alerts.yml, beside this file.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: pagestage
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: monitor/tls/ca.pem
      cert_file: monitor/tls/monitor.pem
      key_file: monitor/tls/monitor.key
    file_sd_configs:
      - files: [monitor/targets.json]
    relabel_configs:
      # A node that listens on a loopback address serves HTTP.
      - source_labels: [__address__]
        regex: '(127(\.\d+){3}|\[::1\]|localhost):\d+'
        target_label: __scheme__
        replacement: http

  # Standbys that have a certificate from `site/standby-N`, which names no host.
  - job_name: pagestage-standbys
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: monitor/tls/ca.pem
      cert_file: monitor/tls/monitor.pem
      key_file: monitor/tls/monitor.key
      server_name: standby.pagestage.internal
    static_configs:
      - targets: []  # such as ['standby-0:7402']

  # Each agent's --monitoring-address. It has the certificate of its database's writer.
  - job_name: pagestage-backups
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: monitor/tls/ca.pem
      cert_file: monitor/tls/monitor.pem
      key_file: monitor/tls/monitor.key
    static_configs:
      - targets: []  # such as ['c0:7403']
