# R writes a data frame, appends to it, replaces it and reads it back. PGHOST and PGPORT name the node.
library(DBI)
db <- dbConnect(RPostgreSQL::PostgreSQL(), dbname = "apiary", user = "anybody")

frame <- data.frame(
  n = 1:3,
  ts = as.POSIXct(c("2026-07-01 14:00", "2026-12-01 00:30", NA)),
  day = as.Date(c("2026-07-01", NA, "2026-12-01")),
  sensor = c("S\u00fcd", "a\tb\\c\n", NA),
  rain = c(0.1, NA, -2.5),
  ok = c(TRUE, FALSE, NA)
)
stopifnot(dbWriteTable(db, "from_r", frame))
stopifnot(dbExistsTable(db, "from_r"), "from_r" %in% dbListTables(db))
stopifnot(identical(dbListFields(db, "from_r"), c("row.names", names(frame))))
found <- dbReadTable(db, "from_r")
stopifnot(all.equal(found[order(found$n), ], frame, check.attributes = FALSE))

count <- function() dbGetQuery(db, "SELECT count(*) FROM from_r")$count
stopifnot(dbWriteTable(db, "from_r", frame, append = TRUE), identical(count(), 6))
stopifnot(dbWriteTable(db, "from_r", frame[1, ], overwrite = TRUE, row.names = FALSE), identical(count(), 1))
