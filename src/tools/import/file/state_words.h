// The vocabulary of state fields, in English and the most common other languages of catalogs. Each
// function takes one word whose ASCII letters are in lower case.
#pragma once

#include <string>
#include <string_view>

namespace kestrel::import_file {

// Such as "listed".
bool is_presence_word(std::string_view word);
// Such as "deleted".
bool is_absence_word(std::string_view word);

// A missing value as a database writes it.
bool is_null(std::string_view text);
// A Boolean as a database or a spreadsheet writes it.
bool is_true(std::string_view text);
bool is_false(std::string_view text);
bool is_one(std::string_view text);
bool is_zero(std::string_view text);

// Makes a word in Latin script independent of the letter case and encoding of its accented letters.
std::string remove_non_ascii_bytes(std::string_view text);

}  // namespace kestrel::import_file
