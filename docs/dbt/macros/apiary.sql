{# Copy this file into a project's macros. dbt's own materializations rename relations, which Apiary cannot.
   These replace a relation in one atomic statement instead. #}

{% materialization view, adapter='postgres' %}
  {{ return(apiary_replace('view')) }}
{% endmaterialization %}

{% materialization table, adapter='postgres' %}
  {{ return(apiary_replace('table')) }}
{% endmaterialization %}

{% macro apiary_replace(kind) %}
  {% set old, new = load_cached_relation(this), this.incorporate(type=kind) %}
  {% set options = config.get('meta', {}).get('with') %}
  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ run_hooks(pre_hooks) }}
  {% call statement('main') %}
    {% if old is not none and old.type != kind %} drop {{ old.type }} {{ old }}; {% endif %}
    create or replace {{ kind }} {{ new }} {% if options %} with ({{ options }}) {% endif %} as
    {{ sql }}
  {% endcall %}
  {{ run_hooks(post_hooks) }}
  {% do adapter.commit() %}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
  {{ return({'relations': [new]}) }}
{% endmacro %}

{# Dropping a relation drops no view, so dbt need not know which depend on it. #}
{% macro postgres__get_relations() %}
  {{ return([]) }}
{% endmacro %}

{% macro postgres__list_relations_without_caching(schema_relation) %}
  {% call statement('list_relations', fetch_result=True) %}
    select table_catalog, table_name, table_schema, case table_type when 'VIEW' then 'view' else 'table' end
    from information_schema.tables where table_schema = '{{ schema_relation.schema }}'
  {% endcall %}
  {{ return(load_result('list_relations').table) }}
{% endmacro %}
