SELECT '2024-02-29 12:34:56.789+02'::timestamptz, '2024-02-29T12:34:56Z'::timestamptz, '2024-02-29'::timestamptz, '2024-2-3 4:05'::timestamptz, 'epoch'::timestamptz
SELECT '2024-01-01 00:00:00.1234567'::timestamptz, '2024-01-01 24:00:00'::timestamptz, '2024-01-01 00:00:00-0530'::timestamptz, '2024-01-01 00:00:00 +05:30'::timestamptz, '20240101'::timestamptz
SELECT '2024-07-01 12:00 Europe/London'::timestamptz, '2024-07-01 12:00 UTC'::timestamptz, '0001-01-01 00:00Z'::timestamptz, '9999-12-31 23:59:59.999999Z'::timestamptz, '1969-12-31 23:59:59.25Z'::timestamptz
SELECT '2023-02-29'::timestamptz
SELECT '2023-01-01 25:00'::timestamptz
SELECT 'soon'::timestamptz
SELECT ''::timestamptz
SELECT 1::timestamptz
SELECT date '2024-03-01' - 1, date '2024-03-01' - date '2023-03-01', date '2024-03-01' < timestamptz '2024-03-01 01:00Z', timestamp '2024-03-01 10:00+05', TIMESTAMP WITH TIME ZONE '2024-03-01 10:00+05'
SELECT interval '1 day', interval '1 year 14 months -3 days 04:05:06.5', interval '90 minutes', '1.5 days'::interval, interval '-1 hour', interval '0', interval '2' hour * 1, '1 week ago'::interval, '10s'::interval
SELECT interval '1 day' * 2.5, 3 * interval '1 month', interval '1 day' - interval '1 hour', -interval '1 day', interval '24 hours' = interval '1 day'
SELECT 'a while'::interval
SELECT timestamptz '2024-01-31 00:00Z' + interval '1 month', timestamptz '2024-01-01 00:00Z' + '36 hours', timestamptz '2024-03-01 00:00Z' - timestamptz '2024-01-01 06:00Z', date '2024-01-01' + interval '1 hour'
SELECT to_timestamp(1700000000.5), to_timestamp(0), now() = current_timestamp, now() > '2020-01-01', now() - interval '1 day' < now(), current_date = now()::date
SELECT date_trunc('fortnight', now())

CREATE TABLE moments (id bigint PRIMARY KEY, at timestamptz)
INSERT INTO moments VALUES (1, '2024-03-10 06:59:59.999Z'), (2, '2024-03-10 07:00Z'), (3, '2024-11-03 05:30Z'), (4, '2024-11-03 06:30Z'), (5, '1960-12-31 23:59:01.5Z'), (6, '2021-01-03 00:00Z'), (7, NULL)
SELECT at, date_trunc('month', at), date_trunc('week', at), date_trunc('quarter', at), date_trunc('YEAR', at), date_trunc('second', at), date_trunc('day', at, 'Asia/Kolkata') FROM moments ORDER BY id
SELECT extract(epoch FROM at), extract(year FROM at), extract(dow FROM at), extract(week FROM at), extract(second FROM at), extract(doy FROM at), date_part('month', at) FROM moments ORDER BY id
SELECT at AT TIME ZONE 'Asia/Tokyo', date_trunc('month', at AT TIME ZONE 'UTC') AT TIME ZONE 'UTC', at::date, at::timestamp, at::text FROM moments ORDER BY id
SET TIME ZONE 'America/New_York'
SHOW TIME ZONE
SELECT at, date_trunc('day', at), date_trunc('hour', at), at + interval '1 day', at + interval '24 hours', at::date, extract(hour FROM at) FROM moments ORDER BY id
SELECT '2024-03-10 02:30'::timestamptz, '2024-11-03 01:30'::timestamptz, '1850-01-01 00:00Z'::timestamptz, date '2024-07-01'::timestamptz
SET timezone = 'asia/kathmandu'
SELECT at FROM moments ORDER BY id
SET timezone TO 'GMT-03:00'
SELECT at FROM moments ORDER BY id
SET TIME ZONE -7
SELECT at FROM moments ORDER BY id
SET TIME ZONE 'Nowhere/Land'
RESET timezone
DROP TABLE moments

-- An abbreviation is a fixed offset, even if a zone has the same name. A date has no zone.
SELECT '2020-07-01 12:00 CET'::timestamptz, '2020-07-01 12:00 wet'::timestamptz, '2020-07-01 12:00 MET'::timestamptz, '1967-07-01 12:00 MST'::timestamptz, '2020-07-01 12:00 UTC+3'::timestamptz
SELECT timestamptz '2020-07-01 12:00Z' AT TIME ZONE 'EET', timestamp '2020-07-01 12:00' AT TIME ZONE 'CET', date_trunc('day', timestamptz '2020-07-01 12:00Z', 'CET')
SET TimeZone = 'CET'
SELECT timestamptz '2020-07-01 12:00Z', extract(epoch FROM date '2020-01-01'), extract(dow FROM date '2020-01-01'), date_part('epoch', date '2020-01-01'), date_part('hour', date '2020-01-01')
SELECT extract(hour FROM date '2020-01-01')
SELECT interval '1.1 years', interval '-1.99 years', interval '1:30.5', interval '-1:30', interval '1:02:03.5', interval '1.5' second * 1

-- Spellings that are nearly right.
SET TimeZone = 'UTC'
SELECT '2020-01-01-05'::timestamptz
SELECT '2020-01/02'::date
SELECT '2020-010-02'::date
SELECT '2020-01-01+05'::timestamptz, '2020-01-01 -05'::timestamptz, '2020-01-01 12:00+530'::timestamptz
SELECT timestamp '2020-01-01' AT TIME ZONE 'UTC+0530'
SELECT timestamp '2020-01-01' AT TIME ZONE 'z'
SET TimeZone = 'z'
SET TimeZone = 'utc+0'; SHOW TimeZone; SET TIME ZONE 0; SHOW TimeZone; SET TimeZone = 'UTC'
SELECT interval '3 hours 1:30'
SELECT interval '1 day 2 days'
SELECT interval '1.5 s 2 ms'
SELECT interval 'ago'
SELECT interval '1:+2'
SELECT interval '1.5 us', interval '1.0000005', interval '-1.7 mons', interval '1.3 weeks', interval '0.33 days'
SELECT interval '1 mon' * 0.1::real, interval '1 mon 1 day' * 0.51, interval '1 mon -30 days' * 0.7
SELECT '2020-01-01 12:00 <+03>-3'::timestamptz
SELECT to_timestamp(16777217.3333334), to_timestamp(0.3333333333333333::float8 + 16777217.0000001)
SELECT extract(dows FROM date '2020-01-01')
