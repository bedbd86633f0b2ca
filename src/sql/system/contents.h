// The rows of each relation in relations.cc that has any.
#pragma once

namespace spillway::sql::system {

class RowWriter;

// From the schema.
void fill_classes(RowWriter& writer);
void fill_attributes(RowWriter& writer);
void fill_defaults(RowWriter& writer);
void fill_indexes(RowWriter& writer);
void fill_constraints(RowWriter& writer);
void fill_sequences(RowWriter& writer);
void fill_dependencies(RowWriter& writer);

// From the session and its database.
void fill_roles(RowWriter& writer);
void fill_settings(RowWriter& writer);
void fill_databases(RowWriter& writer);

// Always the same.
void fill_types(RowWriter& writer);
void fill_namespaces(RowWriter& writer);
void fill_access_methods(RowWriter& writer);
void fill_collations(RowWriter& writer);

}  // namespace spillway::sql::system
