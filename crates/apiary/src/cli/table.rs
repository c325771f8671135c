//! Rows laid out for a terminal.

use std::io::{self, Write};

use unicode_width::UnicodeWidthStr;

/// The columns of a table. Rows are measured first and printed afterwards, and need not be kept.
pub(super) struct Layout {
    columns: Vec<Column>,
}

struct Column {
    name: String,
    width: usize,
    is_numeric: bool,
}

impl Layout {
    /// Takes each column's name, and whether it holds numbers.
    pub(super) fn new<'a>(columns: impl IntoIterator<Item = (&'a str, bool)>) -> Layout {
        let column = |(name, is_numeric)| {
            let name = printable(name);
            Column { width: name.width(), name, is_numeric }
        };
        Layout { columns: columns.into_iter().map(column).collect() }
    }

    pub(super) fn measure(&mut self, row: &[String]) {
        for (column, cell) in self.columns.iter_mut().zip(row) {
            let widest = cell.lines().map(|line| printable(line).width()).max();
            column.width = column.width.max(widest.unwrap_or(0));
        }
    }

    pub(super) fn print_header(&self, out: &mut impl Write) -> io::Result<()> {
        let names: Vec<_> = self.columns.iter().map(|column| column.name.clone()).collect();
        self.print_row(&names, out)?;
        let rules: Vec<_> = self.columns.iter().map(|column| "-".repeat(column.width)).collect();
        writeln!(out, "{}", rules.join("-+-"))
    }

    /// A cell of several lines, such as a query's plan, makes its row as many lines high.
    pub(super) fn print_row(&self, row: &[String], out: &mut impl Write) -> io::Result<()> {
        let height = row.iter().map(|cell| cell.lines().count()).max().unwrap_or(0).max(1);
        let mut cells: Vec<_> = row.iter().map(|cell| cell.lines()).collect();
        for _ in 0..height {
            let pad = |(column, lines): (&Column, &mut std::str::Lines)| {
                let text = printable(lines.next().unwrap_or_default());
                let padding = " ".repeat(column.width.saturating_sub(text.width()));
                if column.is_numeric { padding + &text } else { text + &padding }
            };
            let padded: Vec<String> = self.columns.iter().zip(&mut cells).map(pad).collect();
            writeln!(out, "{}", padded.join(" | ").trim_end())?;
        }
        Ok(())
    }

    /// Prints rows that are all at hand.
    pub(super) fn print(mut self, rows: &[Vec<String>], out: &mut impl Write) -> io::Result<()> {
        rows.iter().for_each(|row| self.measure(row));
        self.print_header(out)?;
        rows.iter().try_for_each(|row| self.print_row(row, out))
    }
}

/// Anybody who can write a row could otherwise send commands to the reader's terminal.
fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() {
            true => shown.extend(character.escape_default()),
            false => shown.push(character),
        }
    }
    shown
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_line_up_whatever_they_hold() {
        let rows =
            [["田\x1b", "7"], ["two\nlines", "1000"]].map(|row| row.map(String::from).into());
        let mut out = Vec::new();
        Layout::new([("name", false), ("n", true)]).print(&rows, &mut out).unwrap();
        let lines = [
            "name     |    n",
            "---------+-----",
            "田\\u{1b} |    7",
            "two      | 1000",
            "lines    |",
        ];
        assert_eq!(String::from_utf8(out).unwrap(), lines.join("\n") + "\n");
    }
}
