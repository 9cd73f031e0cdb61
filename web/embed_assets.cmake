# Usage: cmake -DASSETS=FILE;... -DOUTPUT=FILE -P embed_assets.cmake
# Writes the definition of get_web_assets(), which src/protocols/http/web_assets.h declares.
set(content_type.css "text/css")
set(content_type.html "text/html")
set(content_type.js "text/javascript")
set(content_type.json "application/json")
set(content_type.svg "image/svg+xml")

set(entries "")
foreach(path IN LISTS ASSETS)
  cmake_path(GET path FILENAME name)
  cmake_path(GET path EXTENSION extension)
  file(READ ${path} content)
  string(APPEND entries "  {\"${name}\", \"${content_type${extension}}; charset=utf-8\",\n"
         "   R\"web_asset(${content})web_asset\"},\n")
endforeach()
file(WRITE ${OUTPUT} "#include \"protocols/http/web_assets.h\"

std::span<const zephyr::WebAsset> zephyr::get_web_assets() {
  static const WebAsset assets[] = {\n${entries}  };
  return assets;
}
")
