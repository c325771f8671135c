-- The aggregates of rows that each stand for `w` rows. `kept` is the aggregate's FILTER.
CREATE MACRO weighted_count(x, w, kept) AS coalesce(fsum(w) FILTER (kept AND x IS NOT NULL), 0)::BIGINT;
CREATE MACRO weighted_count_star(w, kept) AS weighted_count(1, w, kept);
CREATE MACRO weighted_sum(x, w, kept) AS sum(x::DOUBLE * w) FILTER (kept);
CREATE MACRO weighted_avg(x, w, kept) AS weighted_sum(x, w, kept) / nullif(weighted_count(x, w, kept), 0);
CREATE MACRO weighted_var_pop(x, w, kept) AS abs(weighted_avg(x::DOUBLE * x, w, kept) - weighted_avg(x, w, kept) ** 2);
CREATE MACRO weighted_var_samp(x, w, kept) AS
    weighted_var_pop(x, w, kept) * weighted_count(x, w, kept) / nullif(weighted_count(x, w, kept) - 1, 0);
CREATE MACRO weighted_stddev_pop(x, w, kept) AS sqrt(weighted_var_pop(x, w, kept));
CREATE MACRO weighted_stddev_samp(x, w, kept) AS sqrt(weighted_var_samp(x, w, kept));
CREATE MACRO weighted_stddev(x, w, kept) AS weighted_stddev_samp(x, w, kept);
CREATE MACRO pairs(x, w, kept) AS coalesce(flatten(list([x::DOUBLE, w]) FILTER (kept AND w > 0)), []);
CREATE MACRO weighted_quantile_cont(x, share, w, kept) AS quantile_of_pairs(pairs(x, w, kept), share, false);
CREATE MACRO weighted_quantile_disc(x, share, w, kept) AS quantile_of_pairs(pairs(x, w, kept), share, true);
CREATE MACRO weighted_median(x, w, kept) AS weighted_quantile_cont(x, 0.5, w, kept);
