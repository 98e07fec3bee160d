// A sorted set whose copies share their unchanged nodes: an immutable B+ tree.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <vector>

namespace kestrel {

// The default representation of a leaf's items.
template <typename Item>
class PlainLeaf {
 public:
  static constexpr std::size_t kMaxSize = 1024 / sizeof(Item);

  PlainLeaf() = default;
  explicit PlainLeaf(std::span<Item> items)
      : items_(std::make_move_iterator(items.begin()), std::make_move_iterator(items.end())) {}
  // A compressed leaf decodes into its argument, which is empty.
  std::span<const Item> get_items(std::vector<Item>& /*buffer*/) const { return items_; }

 private:
  std::vector<Item> items_;
};

// Copying is O(1), and an edit allocates one leaf and its ancestors. Items are ordered by
// operator<. Const methods are thread-safe, also while a copy is edited.
template <typename Item, typename Leaf = PlainLeaf<Item>>
class PersistentSet {
 public:
  struct Edit {
    Item item;
    bool is_insertion;  // An insertion replaces an equivalent item.
  };

  std::size_t get_size() const { return root_ ? root_->item_count : 0; }
  bool contains(const Item& item) const { return find_item(item).has_value(); }

  // Takes O(log^2 size) time.
  std::size_t count_items_below(const Item& item) const {
    std::size_t begin = 0;
    for (std::size_t end = get_size(); begin < end;) {
      const std::size_t middle = begin + (end - begin) / 2;
      if (list_items(middle, 1).front() < item) {
        begin = middle + 1;
      } else {
        end = middle;
      }
    }
    return begin;
  }

  std::optional<Item> find_item(const Item& item) const {
    if (!root_ || root_->last_item < item) return std::nullopt;
    const Node* node = root_.get();
    while (node->height > 0) {
      node = std::ranges::partition_point(node->children, [&](const NodePointer& child) {
               return child->last_item < item;
             })->get();
    }
    std::vector<Item> buffer;
    const std::span<const Item> items = node->leaf.get_items(buffer);
    const Item& found = *std::lower_bound(items.begin(), items.end(), item);
    return item < found ? std::nullopt : std::optional(found);
  }

  // Returns up to `max_count` items in ascending order, after skipping `first_index` of them.
  std::vector<Item> list_items(std::size_t first_index = 0,
                               std::size_t max_count = SIZE_MAX) const {
    std::vector<Item> items;
    if (root_) collect_items(*root_, first_index, max_count, items);
    return items;
  }

  // Requires strictly ascending items.
  void apply_edits(std::span<const Edit> edits) {
    if (edits.empty()) return;
    const Node empty_leaf;
    Content content;
    rewrite_node(root_ ? *root_ : empty_leaf, edits, content);
    while (content.get_size() > 0 && content.children.size() != 1) {
      Content parent;
      move_into_nodes(content, parent.children);
      content = std::move(parent);
    }
    root_ = content.children.empty() ? nullptr : content.children.front();
    while (root_ && root_->children.size() == 1) root_ = NodePointer(root_->children.front());
  }

  // Calls visit(old_item, new_item) in ascending order, with nullptr for an absent item, for the
  // items of the leaves that the two sets do not share. These include every difference.
  template <typename Visit>
  static void visit_unshared_items(const PersistentSet& old_set, const PersistentSet& new_set,
                                   const Visit& visit) {
    NodeList old_nodes = old_set.root_ ? NodeList{old_set.root_.get()} : NodeList();
    NodeList new_nodes = new_set.root_ ? NodeList{new_set.root_.get()} : NodeList();
    for (int height = std::max(old_set.get_height(), new_set.get_height()); height >= 0; --height) {
      remove_shared_nodes(old_nodes, new_nodes);
      expand_nodes(height, old_nodes);
      expand_nodes(height, new_nodes);
    }
    ItemCursor old_items(old_nodes);
    for (ItemCursor new_items(new_nodes); old_items.get_item() || new_items.get_item();) {
      const Item* old_item = old_items.get_item();
      const Item* new_item = new_items.get_item();
      if (old_item && new_item && *old_item < *new_item) new_item = nullptr;
      if (old_item && new_item && *new_item < *old_item) old_item = nullptr;
      visit(old_item, new_item);
      if (old_item) old_items.advance_item();
      if (new_item) new_items.advance_item();
    }
  }

 private:
  static constexpr std::size_t kMaxChildCount = 32;

  struct Node;
  using NodePointer = std::shared_ptr<const Node>;
  using NodeList = std::vector<const Node*>;

  // Never empty.
  struct Node {
    Item last_item{};
    std::size_t item_count = 0;
    int height = 0;  // 0 for a leaf.
    Leaf leaf;
    std::vector<NodePointer> children;
  };

  // The content of consecutive nodes of one height. At most one vector is in use.
  struct Content {
    std::vector<Item> items;
    std::vector<NodePointer> children;

    std::size_t get_size() const { return items.size() + children.size(); }
    std::size_t get_node_limit() const { return items.empty() ? kMaxChildCount : Leaf::kMaxSize; }
  };

  // Iterates over the items of `leaves`, which it borrows.
  class ItemCursor {
   public:
    explicit ItemCursor(const NodeList& leaves) : leaves_(leaves) { load_next_leaf(); }

    // Null at the end.
    const Item* get_item() const { return items_.empty() ? nullptr : items_.data(); }
    void advance_item() {
      items_ = items_.subspan(1);
      if (items_.empty()) load_next_leaf();
    }

   private:
    void load_next_leaf() {
      if (leaves_.empty()) return;
      buffer_.clear();
      items_ = leaves_.front()->leaf.get_items(buffer_);
      leaves_ = leaves_.subspan(1);
    }

    std::span<const Node* const> leaves_;
    std::vector<Item> buffer_;
    std::span<const Item> items_;
  };

  int get_height() const { return root_ ? root_->height : 0; }

  // Appends the content of `node` after `edits` to `output`.
  static void rewrite_node(const Node& node, std::span<const Edit> edits, Content& output) {
    if (node.height == 0) return rewrite_leaf(node.leaf, edits, output.items);
    Content pending;
    for (const NodePointer& child : node.children) {
      const bool is_last = &child == &node.children.back();
      const auto end = is_last ? edits.end() : std::ranges::partition_point(edits, [&](auto& edit) {
        return !(child->last_item < edit.item);
      });
      if (end == edits.begin() && pending.get_size() == 0) {
        output.children.push_back(child);
        continue;
      }
      rewrite_node(*child, {edits.begin(), end}, pending);
      edits = {end, edits.end()};
      // Content that would fill less than a third of a node joins the next child's.
      if (is_last || 3 * pending.get_size() >= pending.get_node_limit()) {
        move_into_nodes(pending, output.children);
      }
    }
  }

  static void rewrite_leaf(const Leaf& leaf, std::span<const Edit> edits,
                           std::vector<Item>& output) {
    std::vector<Item> buffer;
    const std::span<const Item> items = leaf.get_items(buffer);
    auto next = items.begin();
    for (const Edit& edit : edits) {
      const auto end = std::lower_bound(next, items.end(), edit.item);
      output.insert(output.end(), next, end);
      next = end != items.end() && !(edit.item < *end) ? end + 1 : end;
      if (edit.is_insertion) output.push_back(edit.item);
    }
    output.insert(output.end(), next, items.end());
  }

  // Divides `content` evenly among the fewest nodes, and clears it.
  static void move_into_nodes(Content& content, std::vector<NodePointer>& nodes) {
    const std::size_t size = content.get_size();
    const std::size_t node_count = (size + content.get_node_limit() - 1) / content.get_node_limit();
    for (std::size_t index = 0; index < node_count; ++index) {
      const std::size_t begin = size * index / node_count;
      const std::size_t end = size * (index + 1) / node_count;
      auto node = std::make_shared<Node>();
      if (content.children.empty()) {
        node->last_item = content.items[end - 1];
        node->item_count = end - begin;
        node->leaf = Leaf(std::span(content.items).subspan(begin, end - begin));
      } else {
        const auto children = std::make_move_iterator(content.children.begin());
        node->children.assign(children + begin, children + end);
        node->last_item = node->children.back()->last_item;
        node->height = node->children.back()->height + 1;
        for (const NodePointer& child : node->children) node->item_count += child->item_count;
      }
      nodes.push_back(std::move(node));
    }
    content.items.clear();
    content.children.clear();
  }

  static void collect_items(const Node& node, std::size_t& skip_count, std::size_t max_count,
                            std::vector<Item>& output) {
    if (output.size() == max_count) return;
    if (skip_count >= node.item_count) {
      skip_count -= node.item_count;
    } else if (node.height > 0) {
      for (const NodePointer& child : node.children) {
        collect_items(*child, skip_count, max_count, output);
      }
    } else {
      std::vector<Item> buffer;
      const std::span<const Item> items = node.leaf.get_items(buffer).subspan(skip_count);
      output.insert(output.end(), items.begin(),
                    items.begin() + std::min(items.size(), max_count - output.size()));
      skip_count = 0;
    }
  }

  static void remove_shared_nodes(NodeList& first_nodes, NodeList& second_nodes) {
    auto second = second_nodes.begin();
    for (const Node*& first : first_nodes) {
      while (second != second_nodes.end() && (*second)->last_item < first->last_item) ++second;
      if (second != second_nodes.end() && *second == first) first = *second++ = nullptr;
    }
    std::erase(first_nodes, nullptr);
    std::erase(second_nodes, nullptr);
  }

  // Replaces `nodes` with their children if they are inner nodes of `height`.
  static void expand_nodes(int height, NodeList& nodes) {
    if (height == 0 || nodes.empty() || nodes.front()->height != height) return;
    NodeList children;
    for (const Node* node : nodes) {
      for (const NodePointer& child : node->children) children.push_back(child.get());
    }
    nodes = std::move(children);
  }

  NodePointer root_;
};

}  // namespace kestrel
