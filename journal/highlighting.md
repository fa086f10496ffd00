# Highlighting

Every front end asks for highlights, and compares badly with OpenSearch if fragments are cut elsewhere.

**Offsets in the index, or analysing again?** Stored offsets would make every index larger for the sake of twenty hits a search. Analysing again needs no new format, and OpenSearch does the same by default. Only that was built.

**On the leaves or on the root?** Fourteen leaves send about seven hits each for a page of twenty, so leaves would highlight five times as much. They send the columns instead (`Request::fetched`), and the root highlights the page.

**Whose sentences?** Unicode's rules, which a library has, end a sentence at each line break and a word at each hyphen. OpenSearch uses Java's older rules, which do neither. Two regular expressions give Java's boundaries.

**The oracle shares the highlighter.** A highlight depends on one row, so the oracle checks only that the right version's text arrives. The cutting and marking are checked against a real OpenSearch, on generated prose with several analysers.
