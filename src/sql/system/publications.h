// What pg_catalog says about publications and replication slots, and the functions that make and drop those.
#pragma once

#include "sql/expression/binding/routine.h"

namespace spillway::sql::system {

class RowWriter;

void fill_publications(RowWriter& writer);
void fill_publication_members(RowWriter& writer);
void fill_publication_tables(RowWriter& writer);
void fill_replication_slots(RowWriter& writer);
void fill_streams(RowWriter& writer);

Routines publication_routines();

}  // namespace spillway::sql::system
