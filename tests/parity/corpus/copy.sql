CREATE TABLE loaded (id bigint PRIMARY KEY, t text DEFAULT 'none', n numeric(4,1), a text[])

\query COPY loaded FROM STDIN \data 1→plain→1.25→{a,b}¶2→\N→\N→\N¶3→→0→{"x\\"y"}¶ \done
\query COPY loaded FROM stdin; \trickle 4→a\tb\\c\nd\101\x42\q é\→→1→{}¶5→\\N→1→{}¶6→two\¶lines→1→{} \done
\query COPY loaded (t, id) FROM STDIN \data dos→7<0d>¶dos→8<0d>¶\.<0d>¶ignored \done
\query COPY public.loaded (id) FROM STDIN WITH (FORMAT text, HEADER) \data id¶9¶ \done
\query COPY loaded (id, t) FROM STDIN WITH DELIMITER AS ';' NULL AS 'nil' \data 10;nil¶11;\N¶ \done
\query COPY loaded (id, t) FROM STDIN \data 12→escaped\<0d>return¶13→last\<0d>¶ \done
\query COPY loaded (id, t) FROM STDIN \data 14→backslash\\<0d>¶ \done
\query COPY loaded FROM STDIN \done

\query COPY loaded FROM STDIN (FORMAT csv) \data 20,,,¶21,"",1,"{a,b}"¶22,"say ""hi"", ok",1,{}¶23,back\slash ,1,{}¶ \done
\query COPY loaded (id, t) FROM STDIN CSV HEADER \trickle id,t<0d>¶24,"two<0d>¶lines"<0d>¶25,a"b,c"d<0d>¶26,"\."<0d>¶ \done
\query COPY loaded (id, t) FROM STDIN (FORMAT 'csv', DELIMITER E'\t', NULL 'NULL', QUOTE '''', ESCAPE '\', HEADER false, ENCODING 'UTF8') \trickle 27→NULL¶28→'NULL'¶29→'it\'s¶\\-\x'¶30→¶ \done
\parse |COPY loaded (id) FROM STDIN \describe S \bind | \execute |0 \sync \data 31¶ \done \sync
\query COPY loaded (id) FROM STDIN; SELECT count(*) FROM loaded \data 32¶ \done

-- None of these loads anything.
\query COPY loaded (id, t) FROM STDIN \data 40→a¶41¶ \data 42→c¶ \done
\query COPY loaded (id) FROM STDIN \data 40→a¶ \done
\query COPY loaded (id) FROM STDIN \data forty¶ \done
\query COPY loaded (id) FROM STDIN \data 40¶¶ \done
\query COPY loaded (id) FROM STDIN \data 40¶1¶ \done
\query COPY loaded (id) FROM STDIN \data <5c>N¶ \done
\query COPY loaded (id, n) FROM STDIN \data 40→1000¶ \done
\query COPY loaded (id, t) FROM STDIN \data 40→<ff>¶ \done
\query COPY loaded (id, t) FROM STDIN \data 40→\0¶ \done
\query COPY loaded (id, t) FROM STDIN CSV \data 40,"open¶ \done
\query COPY loaded (id, t) FROM STDIN \data 40→a¶41→b<0d>c¶ \done
\query COPY loaded (id, t) FROM STDIN CSV \data 40,a¶41,"b"<0d>c¶ \done
\query COPY loaded (id) FROM STDIN \data 40¶ \fail
\parse |COPY loaded (id) FROM STDIN \bind | \execute |0 \data x¶ \done \sync
COPY nothing FROM STDIN
COPY loaded (nothing) FROM STDIN
COPY loaded FROM STDIN (FORMAT xml)
COPY loaded FROM STDIN (NOTHING 1)
COPY loaded FROM STDIN (DELIMITER 'ab')
COPY loaded FROM STDIN (QUOTE '"')
COPY loaded FROM STDIN (FORMAT csv, FORMAT csv)

SELECT * FROM loaded ORDER BY id
DROP TABLE loaded
