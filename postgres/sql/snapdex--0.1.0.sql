\echo Use "CREATE EXTENSION snapdex" to load this file. \quit

-- Each function checks the caller's rights to the table that it is given.
GRANT USAGE ON SCHEMA snapdex TO PUBLIC;
