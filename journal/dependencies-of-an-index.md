# What an index depends on besides its tables

**The problem.** Each writer computes an index's values itself, from its own view of the catalogues. Testers (models) showed some twenty ways in which two sessions computed
different values for one generation, most of them wrong for good and under green health. They had three causes:

- A table's lock was trusted to guard enums and functions, which PostgreSQL changes without it.
- A row's `xmin` was trusted as its version, and a second change in one transaction keeps that.
- What a function uses was guessed by searching its source for names.

## Keeping writers and builds in agreement

| option | outcome |
|---|---|
| Read the identity before and after a build, and fail if they differ. | A long build would fail at its end. It also misses a function that is changed and changed back, unless it goes by `xmin`, which a `GRANT` changes too. |
| One lock for all functions and enums, held throughout a build. | Every `CREATE FUNCTION` would wait for every build. |
| Each writer compares identities. | A few dozen catalogue lookups in every small transaction. |
| **A lock on each object**, shared among builds, and in conflict with a command that redefines it. | Chosen. The command waits, and then finds the new index and rebuilds it, as `ALTER TABLE` does. Writers pay nothing. |

Only the last was built. The command learns its object from PostgreSQL's `object_access_hook`, which replaced two lists of commands.
Creating, renaming or giving away a function takes no lock, so a restore in one transaction does not fill the lock table.
The first idea was to use PostgreSQL's own tag for the object. But `ALTER TYPE … ADD VALUE` locks that exclusively, and would have waited for builds.

A builder that has itself redefined something locks out the writers of every partition or table. [Readers are checked instead](locks-of-a-build.md).

## Knowing what a view uses

The search of source text had grown rules for operators, casts and domains. It still missed collations, recreated types, better overloads and PL/pgSQL's cached plans.
Its comment said that finding too much cost only a rebuild, which was wrong: any role could make another's index stale by creating and dropping a namesake.

So only parsed bodies are taken, and `pg_depend` is followed. Three things that it lacks are read directly: casts to `json` and `text`, the types of attributes, and the pinned configuration `simple`.
The other option was to declare string bodies outside the promise, as PostgreSQL does for its own indexes. That leaves a wrong answer as the default.

A parsed body is checked like the view itself, since `IMMUTABLE` is often declared falsely just to get past such a check. The usual reason is `unaccent`,
which is taken when it is given its dictionary. Functions in C are trusted, since only a superuser can add them.

**Cost.** Views that call PL/pgSQL or quoted SQL must be rewritten, and a parsed body cannot have polymorphic arguments.

## The upgrade

The layout of an identity is unchanged, and contents are folded into the numbers that were `xmin`s. So every view's index, and that of each table with a renamed label,
no longer matches after the upgrade, and is rebuilt. Those are the indexes that the release before may have left wrong.
