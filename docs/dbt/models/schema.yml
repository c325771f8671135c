sources:
  - name: public
    tables:
      - name: readings

models:
  - name: daily
    columns:
      - name: field
        data_tests: [not_null]
