# Put the `reader` directory that `pagestage cluster init` wrote, and alerts.yml, beside this file.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: pagestage
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: reader/tls/ca.pem
      cert_file: reader/tls/reader.pem
      key_file: reader/tls/reader.key
    file_sd_configs:
      - files: [reader/targets.json]
