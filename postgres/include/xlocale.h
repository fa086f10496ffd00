/* A PostgreSQL that was built against glibc 2.25 or earlier, as conda-forge's is, includes this.
   Later versions of glibc have its contents in locale.h. */
#include <locale.h>
