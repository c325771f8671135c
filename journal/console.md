# The console reads CSV, and has no build step

**The format.** JSON was the obvious choice, and a browser's parser would have shown wrong answers: it rounds
9007199254740993, and moves a column named `1` to the front. Arrow is exact, but needs a library and a bundler's worth of
care. CSV keeps every digit and the order, tells NULL from empty text, and is parsed by one regular expression. It also
makes the download the very bytes that were shown, at the same version, with no second query. The price is that types are
guessed from the text, which decides only alignment and the chart. A test pins those two values.

**No framework.** Three pages did not seem worth a JavaScript tool chain in a Rust project that must build with `cargo` alone.
Charts are uPlot, 51 kB. The editor is a text area over a coloured copy of itself.

**What looking at it changed.** The first chart had a legend of 40 fields that took seven lines, centred, under
the plot. And the example for local days used `time_bucket`, which gives an instant: in a British summer, every day would
have been labelled 23:00 of the day before. It casts to a date now.

**The browser for tests.** Playwright's own download is not from a package registry, and Debian's Chromium needs root and
cannot be pinned. The npm package `@sparticuz/chromium` holds a headless build with its libraries and a font, and Node comes
from PyPI to fetch it, so the tests need nothing new on the machine. It is for x86-64 only.
