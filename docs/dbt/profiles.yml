farm:
  target: swarm
  outputs:
    swarm:
      type: postgres
      host: "{{ env_var('PGHOST', '127.0.0.1') }}"
      port: "{{ env_var('PGPORT', '5432') | as_number }}"
      user: dbt
      password: "{{ env_var('APIARY_TOKEN', 'none') }}"
      dbname: apiary
      schema: public
      threads: 2
