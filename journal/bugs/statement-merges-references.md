# The CSV statement turned two references into one

- **Topic:** Banks

**Found by** a model that tested the banks' commands from outside.

**How it showed.** The references `-17` and `'-17` both read `'-17`.

**Cause.** The guard against formulas put an apostrophe before a text, and left alone one that began with an apostrophe.

**Fix.** Such a text gets one more, so dropping one leading apostrophe always gives the text back. The guard stays, and is now documented.

**Test.** `dropping_one_apostrophe_gives_each_text_back`.

**Cost.** A text that begins with an apostrophe reads differently in the CSV than it did.
