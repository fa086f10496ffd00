"""A filter, a ranked page and a bulk update, each in one statement with its search."""

import argparse
from typing import Any

from sqlalchemy import Select, cast, create_engine, func, insert, literal, select, update
from sqlalchemy.dialects.postgresql import JSONB
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column
from sqlalchemy.sql.selectable import TableValuedAlias

Json = dict[str, Any]

INDEX = {"mappings": {"properties": {"title": {"type": "text", "analyzer": "english"}}}}


class Base(DeclarativeBase):
    pass


class Listing(Base):
    __tablename__ = "listings"

    id: Mapped[int] = mapped_column(primary_key=True)
    title: Mapped[str]
    price: Mapped[int]


def hits(body: Json) -> TableValuedAlias:
    """A search's hits, as a table."""
    call = func.snapdex.hits(Listing.__tablename__, literal(body, JSONB))
    return call.table_valued("key", "score", with_ordinality="rank").render_derived()


def matching(query: Json) -> Select[int]:
    """The id of every match."""
    return select(cast(hits({"query": query}).c.key, Listing.id.type))


def search_and_edit(session: Session) -> None:
    lamps = {"match": {"title": "lamps"}}

    cheap = select(func.count()).where(Listing.id.in_(matching(lamps)), Listing.price < 100)
    print("cheap lamps:", session.scalar(cheap))

    page = hits({"query": {"match": {"title": "brass lamps"}}, "size": 2})
    ranked = select(Listing).join(page, Listing.id == cast(page.c.key, Listing.id.type))
    print("best:", [listing.title for listing in session.scalars(ranked.order_by(page.c.rank))])

    sale = update(Listing).where(Listing.id.in_(matching(lamps))).values(price=Listing.price - 1)
    print("reduced:", len(session.scalars(sale.returning(Listing.id)).all()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connector", action="store_true", help="the database has no extension")
    has_connector = parser.parse_args().connector

    engine = create_engine("postgresql+psycopg://")
    Base.metadata.create_all(engine, checkfirst=False)
    try:
        with Session(engine) as session:
            titles = ["Desk lamp", "Oak desk"] * 150 + ["Brass lamp"]
            rows = [{"title": title, "price": price} for price, title in enumerate(titles)]
            session.execute(insert(Listing), rows)
            table = Listing.__tablename__
            session.execute(select(func.snapdex.create_index(table, literal(INDEX, JSONB))))
            session.commit()
            if has_connector:
                session.execute(select(func.snapdex.wait_for_index(table)))
            search_and_edit(session)
            session.commit()
    finally:
        Base.metadata.drop_all(engine)


if __name__ == "__main__":
    main()
