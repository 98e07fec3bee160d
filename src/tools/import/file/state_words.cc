#include "tools/import/file/state_words.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

namespace kestrel::import_file {
namespace {

using WordSet = absl::flat_hash_set<std::string>;

// One language per line.
constexpr const char* kPresenceWords =
    "listed active enabled visible published available public live searchable approved "
    "aktiv sichtbar veröffentlicht veroeffentlicht gelistet "
    "actif publié publie "
    "activo publicado "
    "attivo visibile pubblicato "
    "ativo visível visivel "
    "actief zichtbaar gepubliceerd";
constexpr const char* kAbsenceWords =
    "delisted unlisted deleted removed hidden archived disabled inactive suspended private banned "
    "blocked draft rejected unpublished deactivated trashed purged withdrawn expired discontinued "
    "quarantined flagged spam unapproved disapproved unavailable invisible restricted pending "
    "softdeleted takendown takedown tombstone tombstoned approvedonly delete "
    "gelöscht geloescht gesperrt inaktiv deaktiviert ausgeblendet archiviert entwurf "
    "supprimé supprime masqué inactif désactivé desactive brouillon suspendu bloqué "
    "eliminado borrado oculto inactivo desactivado borrador suspendido bloqueado "
    "eliminato cancellato nascosto inattivo bozza sospeso bloccato "
    "excluído excluido removido inativo rascunho suspenso "
    "verwijderd verborgen inactief geblokkeerd "
    "удален удалён скрыт Удален Удалён Скрыт "
    "删除 已删除 下架 已下架 "
    "削除 削除済み 非公開";
constexpr const char* kTrueWords =
    "true t yes y wahr ja j vrai oui verdadero sí si vero sì verdadeiro sim waar да Да ИСТИНА 是 "
    "はい";
constexpr const char* kFalseWords =
    "false f no n falsch nein faux non falso não nao onwaar nee нет Нет ЛОЖЬ 否 いいえ";

// Also holds each word's ASCII bytes.
const WordSet* make_state_word_set(const char* words) {
  auto* const set = new WordSet();
  for (const absl::string_view word : absl::StrSplit(words, ' ')) {
    set->insert({std::string(word), remove_non_ascii_bytes({word.data(), word.size()})});
  }
  set->erase("");
  return set;
}

bool contains_word(const WordSet& words, std::string_view word) {
  return words.contains(absl::string_view(word.data(), word.size()));
}

}  // namespace

bool is_presence_word(std::string_view word) {
  static const WordSet* const kWords = make_state_word_set(kPresenceWords);
  return contains_word(*kWords, word);
}

bool is_absence_word(std::string_view word) {
  static const WordSet* const kWords = make_state_word_set(kAbsenceWords);
  return contains_word(*kWords, word);
}

bool is_true(std::string_view text) {
  static const auto* const kWords = new WordSet(absl::StrSplit(kTrueWords, ' '));
  return contains_word(*kWords, text);
}

bool is_false(std::string_view text) {
  static const auto* const kWords = new WordSet(absl::StrSplit(kFalseWords, ' '));
  return contains_word(*kWords, text);
}

bool is_null(std::string_view text) { return text.empty() || text == "null" || text == "\\n"; }
bool is_one(std::string_view text) { return text == "1" || text == "1.0"; }
bool is_zero(std::string_view text) { return text == "0" || text == "0.0"; }

std::string remove_non_ascii_bytes(std::string_view text) {
  std::string ascii(text);
  std::erase_if(ascii, std::not_fn(absl::ascii_isascii));
  return ascii;
}

}  // namespace kestrel::import_file
