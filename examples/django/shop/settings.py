"""Settings for development. The server and the role come from PGHOST, PGUSER and so on."""

import os
import secrets

DEBUG = True
# The shop signs nothing that must outlive the process.
SECRET_KEY = secrets.token_urlsafe()
# A connector cannot index the marketplace's view.
INSTALLED_APPS = ["shop"] if "SHOP_HAS_CONNECTOR" in os.environ else ["shop", "marketplace"]
ROOT_URLCONF = "shop.urls"
DATABASES = {
    "default": {
        "ENGINE": "django.db.backends.postgresql",
        "NAME": os.environ.get("PGDATABASE", "shop"),
        # A connector follows one database, so with it the tests must be given that one.
        "TEST": {"NAME": os.environ.get("SHOP_TEST_DATABASE")},
    }
}
